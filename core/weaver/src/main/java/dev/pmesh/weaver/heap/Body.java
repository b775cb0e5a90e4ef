package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.V1_6;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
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
  private final Set<Object> kept;
  private final Map<AbstractInsnNode, Integer> sites = new HashMap<>();
  private final Map<AbstractInsnNode, Step> byCode = new HashMap<>();
  private final InsnList prologue = new InsnList();
  private int brackets;
  private int loans;

  /**
   * An instruction that can be reached, with the state before it.
   *
   * @param next the instruction that followed it
   * @param early whether it is a constructor's, and {@code super()} has yet to return
   */
  record Step(
      AbstractInsnNode code,
      Frame<BasicValue> state,
      int line,
      @Nullable AbstractInsnNode next,
      boolean early) {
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
    Origins.Findings findings = Origins.of(owner.name, method, loader);
    @Nullable Frame<BasicValue>[] states = findings.states();
    this.kept = findings.kept();
    int index = 0;
    int line = 0;
    boolean early = isConstructor();
    for (AbstractInsnNode code : method.instructions) {
      Frame<BasicValue> state = states[index++];
      if (code instanceof LineNumberNode number) {
        line = number.line;
      } else if (code instanceof FrameNode frame) {
        early = frame.local.contains(Opcodes.UNINITIALIZED_THIS);
      } else if (state != null && code.getOpcode() >= 0) {
        Step step = new Step(code, state, line, Code.next(code), early);
        steps.add(step);
        early = early && !callsSuper(step);
      }
    }
    this.changesZone = mayChangeZone(method, loader);
  }

  private static boolean callsSuper(Step step) {
    return step.code instanceof MethodInsnNode call
        && call.name.equals(Code.CONSTRUCTOR)
        && Origins.isUnderConstruction(step.operand(Type.getArgumentTypes(call.desc).length));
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

  /** Null for an instruction that was put in, or that cannot be reached. */
  @Nullable Step stepOf(@Nullable AbstractInsnNode code) {
    if (byCode.isEmpty()) {
      steps.forEach(step -> byCode.put(step.code, step));
    }
    return byCode.get(code);
  }

  /** The number of the step's site, which is the same in a loop's copy. */
  int siteOf(Step step, Supplier<Site> site) {
    return sites.computeIfAbsent(step.code, first -> Site.register(site.get()));
  }

  boolean hasBrackets() {
    return brackets > 0;
  }

  /** A frame's variables, once {@link #finish} has put in the brackets. */
  List<Object> withBrackets(List<Object> own) {
    return Code.withObjectsAt(own, ownLocals, brackets);
  }

  boolean changesZone() {
    return changesZone;
  }

  /** Whether no other code has the object, so that it needs no barrier. */
  boolean isPrivate(BasicValue value) {
    return Origins.isUnderConstruction(value) || (!changesZone && Origins.isNew(value));
  }

  /** Whether what the instruction makes, if anything, may come to need barriers. */
  boolean isShared(AbstractInsnNode maker) {
    return changesZone || !kept.contains(maker);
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

  /** The call that the step follows at once, if it follows one. */
  @Nullable MethodInsnNode callBefore(Step step) {
    int at = steps.indexOf(step) - 1;
    return at >= 0 && steps.get(at).code instanceof MethodInsnNode call ? call : null;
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

  /** Makes the bracket for {@link #loans}, which the method's own handlers leave too. */
  void allowLoans() {
    loans = bracket(Code.of(Code.op(Opcodes.ACONST_NULL)));
    Set<AbstractInsnNode> caught = new HashSet<>();
    method.tryCatchBlocks.forEach(block -> caught.add(Code.next(block.handler)));
    for (AbstractInsnNode first : caught) {
      // HotSpot's quick compiler gives up at a call in the part of a handler that covers itself.
      AbstractInsnNode next = first.getOpcode() == Opcodes.ASTORE ? Code.next(first) : first;
      if (!Code.isIn(Code.next(next), Opcodes.MONITOREXIT, Opcodes.MONITOREXIT)) {
        method.instructions.insertBefore(next, leave(loans));
      }
    }
  }

  /** The variable for what is to be stamped when the present call returns or throws. */
  int loans() {
    return loans;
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
    LabelNode end = new LabelNode();
    prologue.add(start);
    code.insert(prologue);
    code.add(end);
    if (isConstructor()) {
      leaveAConstructorOnAThrow(start, end);
    } else {
      leaveOnAThrow(start, end, false);
    }
    for (AbstractInsnNode each : code) {
      if (each instanceof FrameNode frame) {
        frame.local = withBrackets(frame.local);
      }
    }
  }

  /** The verifier lets no handler cover code on both sides of {@code super()}, nor that call. */
  private void leaveAConstructorOnAThrow(LabelNode start, LabelNode end) {
    LabelNode from = start;
    for (int i = 1; i < steps.size(); i++) {
      Step last = steps.get(i - 1);
      if (last.early != steps.get(i).early) {
        LabelNode to = new LabelNode();
        before(last, Code.of(to));
        leaveOnAThrow(from, to, last.early);
        from = new LabelNode();
        before(steps.get(i), Code.of(from));
      }
    }
    leaveOnAThrow(from, end, steps.get(steps.size() - 1).early);
  }

  private void leaveOnAThrow(LabelNode from, LabelNode to, boolean early) {
    InsnList code = method.instructions;
    LabelNode thrown = new LabelNode();
    code.add(thrown);
    if ((owner.version & 0xFFFF) >= V1_6) {
      Object[] self = early ? new Object[] {Opcodes.UNINITIALIZED_THIS} : new Object[0];
      code.add(new FrameNode(F_NEW, self.length, self, 1, new Object[] {"java/lang/Throwable"}));
    }
    code.add(leaveAll());
    code.add(Code.op(ATHROW));
    method.tryCatchBlocks.add(new TryCatchBlockNode(from, to, thrown, null));
  }

  private InsnList leaveAll() {
    InsnList code = new InsnList();
    for (int slot = spare() - 1; slot >= ownLocals; slot--) {
      code.add(leave(slot));
    }
    return code;
  }
}
