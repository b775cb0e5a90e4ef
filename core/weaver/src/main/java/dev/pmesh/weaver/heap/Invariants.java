package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_5;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;
import static org.objectweb.asm.Opcodes.TOP;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * What is the same in each turn of a {@link Loop}, and so can be loaded and checked before it. A
 * field of such an object counts even if the loop sets it, since it can be kept in a variable.
 */
final class Invariants {
  /** Those that are loaded from the heap, each after what it is loaded from. */
  final Map<String, Value> loaded = new LinkedHashMap<>();

  /** The arrays whose elements the loop loads. */
  final Set<Value> sources = new LinkedHashSet<>();

  /** Those that it stores to, by instruction. */
  final Map<AbstractInsnNode, Value> targets = new LinkedHashMap<>();

  /** The fields that it sets, each with one of its stores. */
  final Map<Value, Body.Step> kept = new LinkedHashMap<>();

  /** Whether a turn touches a place that is not known before the loop. */
  boolean checksEachTurn;

  private final Body body;
  private final Loop loop;
  private final Frame<SourceValue>[] frames;
  private final Map<AbstractInsnNode, Value> values = new HashMap<>();
  private final Map<AbstractInsnNode, Value> holders = new HashMap<>();
  private final Set<String> setFields = new HashSet<>();
  private boolean storesReferences;

  /**
   * A variable, or a field or an element of another.
   *
   * @param path tells it from the others
   * @param type as a frame has it
   */
  record Value(
      String path,
      Object type,
      AbstractInsnNode load,
      @Nullable Value holder,
      @Nullable AbstractInsnNode index) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Value value && path.equals(value.path);
    }

    @Override
    public int hashCode() {
      return path.hashCode();
    }
  }

  private Invariants(Body body, Loop loop, Frame<SourceValue>[] frames) {
    this.body = body;
    this.loop = loop;
    this.frames = frames;
  }

  /** For each instruction, those that pushed its operands. */
  static Frame<SourceValue>[] sourcesIn(Body body) throws AnalyzerException {
    return new Analyzer<>(
            new SourceInterpreter(ASM9) {
              @Override
              public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
                return step instanceof VarInsnNode ? super.copyOperation(step, value) : value;
              }
            })
        .analyze(body.owner.name, body.method);
  }

  /** Null if the loop must keep its barriers, or has none. */
  static @Nullable Invariants of(Body body, Loop loop, Frame<SourceValue>[] frames) {
    Invariants all = new Invariants(body, loop, frames);
    for (AbstractInsnNode node : loop.nodes) {
      all.storesReferences |= node.getOpcode() == AASTORE;
      if (node.getOpcode() == PUTFIELD) {
        all.setFields.add(((FieldInsnNode) node).name);
      }
    }
    boolean possible = loop.nodes.stream().allMatch(all::note);
    boolean any =
        all.checksEachTurn || all.loaded.size() + all.sources.size() + all.targets.size() > 0;
    return possible && any ? all : null;
  }

  /** What the instruction loads or sets, if that is one of the {@link #loaded}. */
  @Nullable Value valueAt(AbstractInsnNode node) {
    return values.get(node);
  }

  /** The array that the instruction uses, if that is the same in each turn. */
  @Nullable Value arrayAt(AbstractInsnNode node) {
    return holders.get(node);
  }

  private boolean note(AbstractInsnNode node) {
    if (node instanceof FieldInsnNode field) {
      return noteField(field);
    }
    if (node instanceof JumpInsnNode jump) {
      return !waitsForAFlag(jump);
    }
    boolean stores = Code.isIn(node, IASTORE, SASTORE);
    if (!stores && !Code.isIn(node, IALOAD, SALOAD)) {
      return true;
    }
    int depth = stores ? 2 : 1;
    if (body.isPrivate(requireNonNull(body.stepOf(node)).operand(depth))) {
      return true;
    }
    Value array = operand(node, depth);
    if (array == null) {
      return checkInTheTurn(node);
    }
    holders.put(node, array);
    AbstractInsnNode index = node.getOpcode() == AALOAD ? sourceOf(node, 0) : null;
    if (index != null && isFixed(index) && !storesReferences && array.type instanceof String type) {
      String at = index instanceof VarInsnNode local ? "v" + local.var : "c" + index.getOpcode();
      Object element =
          type.startsWith("[") ? Code.frameType(Type.getType(type.substring(1))) : type;
      values.put(node, add(new Value(array.path + "[" + at + "]", element, node, array, index)));
    } else if (stores) {
      targets.put(node, array);
    } else {
      sources.add(array);
    }
    return true;
  }

  /**
   * As in {@code while (!stop)}. The JIT may load such a field once too, but seldom does at first.
   */
  private boolean waitsForAFlag(JumpInsnNode jump) {
    boolean ofOne = Code.isIn(jump, IFEQ, IFLE) || Code.isIn(jump, IFNULL, IFNONNULL);
    return ofOne
        && (loop.fallOut.contains(jump) || !loop.has(jump.label))
        && sourceOf(jump, 0) instanceof FieldInsnNode field
        && values.containsKey(field)
        && !setFields.contains(field.name);
  }

  private boolean isFixed(AbstractInsnNode index) {
    return Code.isIn(index, ICONST_0, ICONST_5)
        || (index.getOpcode() == ILOAD && isSetBefore(((VarInsnNode) index).var));
  }

  private boolean isSetBefore(int slot) {
    return !loop.changed.get(slot) && !loop.typeAtHead(body, slot).equals(TOP);
  }

  /** A check that fails has the turn done again with barriers, so it must have stored nothing. */
  private boolean checkInTheTurn(AbstractInsnNode node) {
    checksEachTurn = true;
    return !loop.afterAStore.contains(node);
  }

  private boolean noteField(FieldInsnNode field) {
    Outline declaring =
        Outline.find(field.owner, body.loader, type -> type.fields().contains(field.name));
    if (declaring == null || declaring.volatiles().contains(field.name)) {
      return false;
    }
    Object type = Code.frameType(Type.getType(field.desc));
    if (field.getOpcode() == GETSTATIC) {
      // To load another class's would initialise that class.
      values.put(field, add(new Value("." + field.name, type, field, null, null)));
      return declaring.name().equals(body.owner.name);
    }
    boolean stores = field.getOpcode() == PUTFIELD;
    Value holder = operand(field, stores ? 1 : 0);
    if (holder == null) {
      return !setFields.contains(field.name) && checkInTheTurn(field);
    }
    String path = holder.path + "." + declaring.name() + "." + field.name;
    Value value = add(new Value(path, type, field, holder, null));
    values.put(field, value);
    if (stores) {
      kept.putIfAbsent(value, requireNonNull(body.stepOf(field)));
    }
    // Two paths may lead to one object. A narrow field cuts what is stored, as no variable does.
    return !setFields.contains(field.name)
        || (field.desc.matches("[IJFD]")
            && !declaring.finals().contains(field.name)
            && loaded.values().stream().noneMatch(other -> isAnAlias(other, value)));
  }

  private static boolean isAnAlias(Value one, Value other) {
    return !one.equals(other)
        && one.load instanceof FieldInsnNode field
        && field.name.equals(((FieldInsnNode) other.load).name);
  }

  private Value add(Value value) {
    return loaded.computeIfAbsent(value.path, first -> value);
  }

  private @Nullable Value operand(AbstractInsnNode node, int depth) {
    AbstractInsnNode source = sourceOf(node, depth);
    if (source instanceof VarInsnNode local) {
      Object type = loop.typeAtHead(body, local.var);
      return isSetBefore(local.var) && type instanceof String
          ? new Value("v" + local.var, type, local, null, null)
          : null;
    }
    return values.get(source);
  }

  private @Nullable AbstractInsnNode sourceOf(AbstractInsnNode node, int depth) {
    Frame<SourceValue> frame = frames[body.method.instructions.indexOf(node)];
    Set<AbstractInsnNode> all = frame.getStack(frame.getStackSize() - 1 - depth).insns;
    return all.size() == 1 ? all.iterator().next() : null;
  }
}
