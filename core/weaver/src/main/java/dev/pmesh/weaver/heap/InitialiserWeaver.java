package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Finds the code that runs as an {@link Initialisation}: a class initialiser, or the branch that
 * fills a field if a method's first test finds it unset. It ends where it would use a parameter.
 */
final class InitialiserWeaver {
  private final Body body;

  /** The variables that hold nothing of the caller's. */
  private final BitSet clean = new BitSet();

  private @Nullable FieldInsnNode field;
  private boolean asksItsContents;

  private InitialiserWeaver(Body body) {
    this.body = body;
  }

  /** Says whether the method has such code. */
  static boolean weave(Body body) {
    // A memoized function of Vavr's shows a result only to a caller that brings the same arguments.
    boolean memoizes =
        body.owner.name.startsWith("io/vavr/") && body.method.name.startsWith("lambda$memoized$");
    if (memoizes || body.method.name.equals("<clinit>")) {
      body.bracket(Code.of(Code.op(ACONST_NULL), Code.hook("enterInitialiser")));
      return true;
    }
    for (int i = 0; i < body.steps.size(); i++) {
      AbstractInsnNode code = body.steps.get(i).code();
      if (code instanceof JumpInsnNode test) {
        return new InitialiserWeaver(body).weaveLazy(i, test);
      }
      if (code instanceof TableSwitchInsnNode || code instanceof LookupSwitchInsnNode) {
        return false;
      }
    }
    return false;
  }

  private boolean weaveLazy(int at, JumpInsnNode test) {
    findTested(at);
    int target = indexOf(Code.next(test.label));
    Boolean jumpsIfUnset = jumpsIfUnset(test.getOpcode());
    if (jumpsIfUnset == null || target <= at || body.steps.get(target).state().getStackSize() > 0) {
      return false;
    }
    if (jumpsIfUnset && !isOnlyWayTo(test, target)) {
      return false;
    }
    int start = jumpsIfUnset ? target : at + 1;
    int end = endOfClean(start, jumpsIfUnset ? body.steps.size() : target);
    if (!fills(body.steps.subList(start, end))) {
      return false;
    }
    int bracket = body.bracket(Code.of(Code.op(ACONST_NULL)));
    InsnList enter = Body.leave(bracket);
    enter.add(body.isStatic() ? Code.op(ACONST_NULL) : Code.load(0));
    enter.add(Code.of(Code.hook("enterInitialiser"), Code.store(bracket)));
    body.before(body.steps.get(start), enter);
    for (int i = 0; i < body.steps.size(); i++) {
      Body.Step step = body.steps.get(i);
      if (i == end || ((i < start || i > end) && Code.isIn(step.code(), ILOAD, ALOAD))) {
        body.before(step, Body.leave(bracket));
      }
    }
    return true;
  }

  /** Walks back from the test to the field, past a copy in a variable and a marker for unset. */
  private void findTested(int at) {
    int copy = -1;
    for (int i = at - 1; i >= 0; i--) {
      AbstractInsnNode code = body.steps.get(i).code();
      if (code instanceof FieldInsnNode load && code.getOpcode() == GETFIELD) {
        boolean ofThis =
            !body.isStatic()
                && Code.previous(code) instanceof VarInsnNode holder
                && holder.var == 0;
        field = ofThis && copy < 0 ? load : null;
        return;
      } else if (code instanceof FieldInsnNode load && code.getOpcode() == GETSTATIC) {
        if (i < at - 1 || !Code.isIn(body.steps.get(at).code(), IF_ACMPEQ, IF_ACMPNE)) {
          field = copy < 0 ? load : null;
          return;
        }
      } else if (code instanceof MethodInsnNode call
          && i == at - 1
          && call.name.matches("isEmpty|get")
          && call.desc.startsWith("()")) {
        asksItsContents = true;
      } else if (code instanceof VarInsnNode load && Code.isIn(code, ILOAD, ALOAD) && copy < 0) {
        copy = load.var;
      } else if (code instanceof VarInsnNode store
          && Code.isIn(code, ISTORE, ASTORE)
          && (copy < 0 || copy == store.var)) {
        clean.set(store.var);
        copy = -1;
      } else if (code.getOpcode() != DUP) {
        return;
      }
    }
  }

  /** Null if it is no test of whether a field is set. */
  private @Nullable Boolean jumpsIfUnset(int opcode) {
    if (field == null) {
      return null;
    }
    boolean ofAFlag = field.desc.equals("Z") && !body.method.desc.endsWith("V");
    boolean ofEmptiness = asksItsContents && !field.desc.contains("Atomic");
    return switch (opcode) {
      case IFNULL, IF_ACMPEQ -> true;
      case IFNONNULL, IF_ACMPNE -> false;
      case IFEQ, IFNE ->
          (ofAFlag || ofEmptiness) ? Boolean.valueOf((opcode == IFEQ) == ofAFlag) : null;
      default -> null;
    };
  }

  private int indexOf(@Nullable AbstractInsnNode code) {
    return IntStream.range(0, body.steps.size())
        .filter(i -> body.steps.get(i).code() == code)
        .findFirst()
        .orElse(-1);
  }

  /** As in {@code if (value != null) return value;}. */
  private boolean isOnlyWayTo(JumpInsnNode test, int target) {
    return Code.isReturn(body.steps.get(target - 1).code())
        && body.steps.subList(0, target).stream()
            .noneMatch(step -> step.code() != test && step.code() instanceof JumpInsnNode);
  }

  /** The first step that loads a variable which may hold the caller's data. */
  private int endOfClean(int start, int limit) {
    if (!body.isStatic()) {
      clean.set(0);
    }
    Frame<BasicValue> before = body.steps.get(start).state();
    for (int i = start; i < limit; i++) {
      if (body.steps.get(i).code() instanceof VarInsnNode load
          && Code.isIn(load, ILOAD, ALOAD)
          && !clean.get(load.var)
          && !before.getLocal(load.var).equals(BasicValue.UNINITIALIZED_VALUE)) {
        return i;
      }
    }
    return limit;
  }

  /** Whether the steps work something out for the field. To store a constant is to set a flag. */
  private boolean fills(List<Body.Step> steps) {
    String name = requireNonNull(field).name;
    boolean calls = false;
    boolean stores = asksItsContents;
    for (Body.Step step : steps) {
      calls |= step.code() instanceof MethodInsnNode;
      stores |=
          step.code() instanceof FieldInsnNode store
              && (store.getOpcode() == PUTFIELD || store.getOpcode() == PUTSTATIC)
              && store.name.equals(name);
    }
    return calls && stores;
  }
}
