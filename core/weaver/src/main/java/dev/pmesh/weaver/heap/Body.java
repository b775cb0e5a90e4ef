package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.TOP;
import static org.objectweb.asm.Opcodes.V1_6;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/** A method that is being woven, with what is known of its instructions as they came. */
final class Body {
  final ClassNode owner;
  final MethodNode method;
  final ClassLoader loader;
  final List<Step> steps = new ArrayList<>();

  private final int ownLocals;
  private final boolean changesZone;
  private final InsnList prologue = new InsnList();
  private int brackets;

  /** An instruction that can be reached, with the state before it. */
  record Step(AbstractInsnNode code, Frame<BasicValue> state, int line) {
    /** The operand so far below the top of the stack. */
    BasicValue operand(int depth) {
      return state.getStack(state.getStackSize() - 1 - depth);
    }
  }

  Body(ClassNode owner, MethodNode method, ClassLoader loader) throws AnalyzerException {
    this.owner = owner;
    this.method = method;
    this.loader = loader;
    this.ownLocals = method.maxLocals;
    @Nullable Frame<BasicValue>[] states = Origins.of(owner.name, method, loader);
    int index = 0;
    int line = 0;
    for (AbstractInsnNode code : method.instructions) {
      Frame<BasicValue> state = states[index++];
      if (code instanceof LineNumberNode number) {
        line = number.line;
      } else if (state != null && code.getOpcode() >= 0) {
        steps.add(new Step(code, state, line));
      }
    }
    this.changesZone = mayChangeZone(method, loader);
  }

  static boolean mayChangeZone(MethodNode method, ClassLoader loader) {
    return VariableWeaver.isNeededBy(method, loader)
        || VariableWeaver.calls(
            method,
            call ->
                call.name.equals("close")
                    && !call.owner.startsWith("dev/pmesh/enforcer/exits/")
                    && (!call.owner.startsWith("java") || call.owner.endsWith("Closeable")));
  }

  boolean changesZone() {
    return changesZone;
  }

  /** Whether no other code has the object, so that it needs no barrier. */
  boolean isPrivate(BasicValue value) {
    return Origins.isUnderConstruction(value) || (!changesZone && Origins.isNew(value));
  }

  boolean isConstructor() {
    return method.name.equals(Code.CONSTRUCTOR);
  }

  boolean isStatic() {
    return (method.access & ACC_STATIC) != 0;
  }

  Site.Position position(Step step) {
    return new Site.Position(owner.name, method.name, step.line);
  }

  void before(Step step, InsnList code) {
    method.instructions.insertBefore(step.code, code);
  }

  /** What is put in last runs first. */
  void after(Step step, InsnList code) {
    method.instructions.insert(step.code, code);
  }

  /** The first variable that a barrier may use for a moment. Ask for every bracket before this. */
  int spare() {
    return ownLocals + brackets;
  }

  /**
   * Gives a new variable. What it holds is passed to {@link Hooks#leave} however the method ends.
   */
  int bracket(InsnList firstValue) {
    int slot = ownLocals + brackets++;
    prologue.add(firstValue);
    prologue.add(Code.store(slot));
    return slot;
  }

  static InsnList leave(int bracket) {
    return Code.of(Code.load(bracket), Code.hook("leave"), Code.store(bracket));
  }

  /** Puts in the start and the ends of the brackets. */
  void finish() {
    if (brackets == 0) {
      return;
    }
    InsnList code = method.instructions;
    steps.stream()
        .filter(step -> Code.isReturn(step.code))
        .forEach(step -> before(step, leaveAll()));
    LabelNode start = new LabelNode();
    LabelNode thrown = new LabelNode();
    prologue.add(start);
    code.insert(prologue);
    code.add(thrown);
    if ((owner.version & 0xFFFF) >= V1_6) {
      code.add(new FrameNode(F_NEW, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"}));
    }
    code.add(leaveAll());
    code.add(Code.op(ATHROW));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, thrown, thrown, null));
    for (AbstractInsnNode each : code) {
      if (each instanceof FrameNode frame) {
        frame.local = withBrackets(frame.local);
      }
    }
  }

  private InsnList leaveAll() {
    InsnList code = new InsnList();
    for (int slot = spare() - 1; slot >= ownLocals; slot--) {
      code.add(leave(slot));
    }
    return code;
  }

  private List<Object> withBrackets(List<Object> own) {
    int size =
        own.size()
            + Collections.frequency(own, Opcodes.LONG)
            + Collections.frequency(own, Opcodes.DOUBLE);
    List<Object> locals = new ArrayList<>(own);
    locals.addAll(Collections.nCopies(ownLocals - size, TOP));
    locals.addAll(Collections.nCopies(brackets, Code.OBJECT));
    return locals;
  }
}
