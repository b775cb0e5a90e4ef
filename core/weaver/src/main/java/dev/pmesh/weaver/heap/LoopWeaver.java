package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INTEGER;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LLOAD;
import static org.objectweb.asm.Opcodes.LONG;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;
import static org.objectweb.asm.Opcodes.TOP;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Gives a {@link Loop} a second copy with next to no barriers. At the head of each turn, the woven
 * loop asks whether all the barriers of its {@link Invariants} would do nothing, and if so goes on
 * in the copy. That calls no slow path unless another thread races with it.
 *
 * <p>Another request may stamp an array while the copy reads it. So the array's header is compared
 * with what it was, before anything that was read can be seen: at each store, exit and throw.
 */
final class LoopWeaver {
  /** HotSpot compiles no method of over 8,000 bytes. */
  private static final int MAX_STEPS = 700;

  /** {@link FieldWeaver} takes a long's room for a moment. */
  private static final int SPARE = 2;

  private static final String THROWABLE = "java/lang/Throwable";

  private final Body body;
  private final Loop loop;
  private final Invariants invariants;
  private final FieldWeaver fields;
  private final Map<AbstractInsnNode, LabelNode> fallsTo = new HashMap<>();
  private final InsnList code = new InsnList();
  private final LabelNode woven = new LabelNode();
  private final LabelNode again = new LabelNode();

  /** The copy's own variables, as a frame lists them, and which is which. */
  private final List<Object> types = new ArrayList<>();

  private final Map<Invariants.Value, Integer> values = new HashMap<>();
  private final Map<Invariants.Value, Integer> headers = new HashMap<>();
  private final Map<Invariants.Value, Integer> wasSet = new HashMap<>();
  private final List<Saved> saved = new ArrayList<>();
  private int ownFrom;
  private int ownTo;
  private int nextSlot;

  /** A variable as it was when the turn began. */
  private record Saved(int slot, int copy, Type type) {}

  private LoopWeaver(Body body, Loop loop, Invariants invariants, FieldWeaver fields) {
    this.body = body;
    this.loop = loop;
    this.invariants = invariants;
    this.fields = fields;
  }

  /** Call it before the method has a barrier, and {@link #weave} each when it has them all. */
  static List<LoopWeaver> prepare(Body body, FieldWeaver fields) throws AnalyzerException {
    List<Loop> loops =
        body.steps.size() > MAX_STEPS || body.hasBrackets() || body.changesZone()
            ? List.of()
            : Loop.findIn(body);
    if (loops.isEmpty()) {
      return List.of();
    }
    Frame<SourceValue>[] sources = Invariants.sourcesIn(body);
    List<LoopWeaver> weavers = new ArrayList<>();
    for (Loop loop : loops) {
      Invariants invariants = Invariants.of(body, loop, sources);
      if (invariants != null) {
        weavers.add(new LoopWeaver(body, loop, invariants, fields));
      }
    }
    weavers.forEach(LoopWeaver::labelTheWaysOut);
    return weavers;
  }

  private void labelTheWaysOut() {
    for (AbstractInsnNode jump : loop.fallOut) {
      LabelNode out = new LabelNode();
      InsnList target = Code.of(out);
      if (loop.frame != null && Loop.frameAt(jump.getNext()) == null) {
        target.add(frame(requireNonNull(loop.localsAfter.get(jump))));
      }
      body.method.instructions.insert(jump, target);
      fallsTo.put(jump, out);
    }
  }

  void weave() {
    nextSlot = body.spare() + SPARE;
    List<Object> atHead = loop.frame == null ? List.of() : List.copyOf(loop.frame.local);
    enter();
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode thrown = new LabelNode();
    target(start, atHead);
    saved.forEach(each -> move(each.type, each.slot, each.copy));
    Map<LabelNode, AbstractInsnNode> exits = copyTheLoop(start);
    code.add(end);
    exits.forEach(this::exit);
    if (invariants.checksEachTurn) {
      target(again, atHead);
      saved.forEach(each -> move(each.type, each.copy, each.slot));
      leave(atHead);
      code.add(new JumpInsnNode(GOTO, woven));
    }
    if (!invariants.sources.isEmpty() || !invariants.kept.isEmpty()) {
      target(thrown, atHead, THROWABLE);
      leave(atHead, THROWABLE);
      code.add(Code.op(ATHROW));
      body.method.tryCatchBlocks.add(0, new TryCatchBlockNode(start, end, thrown, null));
    }
    code.add(woven);
    if (loop.frame != null) {
      code.add(frame(atHead));
    }
    int line =
        step(loop.nodes.stream().filter(node -> node.getOpcode() >= 0).findFirst().orElseThrow())
            .line();
    if (line > 0) {
      code.add(new LineNumberNode(line, woven));
    }
    body.method.instructions.insert(loop.frame == null ? loop.head() : loop.frame, code);
  }

  /** Loads the invariants and tests them, or goes to the woven turn. */
  private void enter() {
    for (Invariants.Value value : invariants.loaded.values()) {
      Invariants.Value holder = value.holder();
      AbstractInsnNode index = value.index();
      if (holder != null && index != null) {
        add(load(holder), index.clone(Map.of()), Code.hook("hasIndex"), orElse(IFEQ));
        add(load(holder), index.clone(Map.of()), Code.op(AALOAD));
      } else if (holder != null) {
        add(load(holder), orElse(IFNULL), load(holder), access(value, GETFIELD));
      } else {
        add(access(value, GETSTATIC));
      }
      values.put(value, store(value.type()));
    }
    add(Code.hook("order"));
    for (Invariants.Value value : invariants.loaded.values()) {
      if (value.holder() != null) {
        add(load(value.holder()));
      }
      code.add(
          value.load() instanceof FieldInsnNode field
              ? fields.isReadable(field)
              : Code.of(Code.hook("headerIfReadable"), Code.op(LCONST_0), Code.op(LCMP)));
      add(orElse(IFEQ));
    }
    for (Invariants.Value array : invariants.sources) {
      add(load(array), orElse(IFNULL), load(array), Code.hook("headerIfReadable"), Code.op(DUP2));
      headers.put(array, store(LONG));
      add(Code.op(LCONST_0), Code.op(LCMP), orElse(IFEQ));
    }
    invariants.targets.forEach(
        (store, array) ->
            add(
                load(array),
                Code.number(fields.siteOfAStore(step(store))),
                Code.hook("isWritableAt"),
                orElse(IFEQ)));
    for (Invariants.Value field : invariants.kept.keySet()) {
      add(Code.op(ICONST_0));
      wasSet.put(field, store(INTEGER));
    }
    if (invariants.checksEachTurn) {
      add(Code.hook("ownFrom"), Code.op(DUP2));
      ownFrom = store(LONG);
      add(Code.hook("ownTo"));
      ownTo = store(LONG);
      loop.changed.stream().forEach(slot -> save(slot, loop.typeAtHead(body, slot)));
      for (Invariants.Value field : invariants.kept.keySet()) {
        save(slotOf(values, field), field.type());
        save(slotOf(wasSet, field), INTEGER);
      }
    }
  }

  private void save(int slot, Object type) {
    if (!type.equals(TOP)) {
      add(new VarInsnNode(Code.kindOf(type).getOpcode(ILOAD), slot));
      saved.add(new Saved(slot, store(type), Code.kindOf(type)));
    }
  }

  /** Gives the copy's ways out, each with the jump that takes it. */
  private Map<LabelNode, AbstractInsnNode> copyTheLoop(LabelNode start) {
    Map<LabelNode, LabelNode> labels = new HashMap<>();
    for (AbstractInsnNode node : loop.nodes) {
      if (node instanceof LabelNode label) {
        labels.put(label, label == loop.head() ? start : new LabelNode());
      }
    }
    Map<LabelNode, AbstractInsnNode> exits = new LinkedHashMap<>();
    for (AbstractInsnNode node : loop.nodes) {
      if (node instanceof FrameNode frame && frame != loop.frame) {
        add(frame(withOwn(frame.local), frame.stack.toArray()));
      } else if (node instanceof JumpInsnNode jump) {
        LabelNode out = new LabelNode();
        add(new JumpInsnNode(jump.getOpcode(), labels.getOrDefault(jump.label, out)));
        if (loop.fallOut.contains(jump)) {
          add(new JumpInsnNode(GOTO, out));
        }
        if (loop.fallOut.contains(jump) || !loop.has(jump.label)) {
          exits.put(out, jump);
        }
      } else if (node.getOpcode() >= 0) {
        copy(node);
      } else if (node != loop.head() && node != loop.frame) {
        add(node.clone(labels));
      }
    }
    return exits;
  }

  private void copy(AbstractInsnNode node) {
    Invariants.Value value = invariants.valueAt(node);
    int opcode = node.getOpcode();
    if (value != null && opcode == PUTFIELD) {
      add(new VarInsnNode(Code.kindOf(value.type()).getOpcode(ISTORE), slotOf(values, value)));
      add(Code.op(POP), Code.op(ICONST_1), new VarInsnNode(ISTORE, slotOf(wasSet, value)));
    } else if (value != null) {
      add(Code.op(opcode == AALOAD ? POP2 : opcode == GETFIELD ? POP : NOP), load(value));
    } else if (Code.isIn(node, IASTORE, SASTORE) && !body.isPrivate(step(node).operand(2))) {
      copyAStore(step(node));
    } else if (opcode == GETFIELD
        || (Code.isIn(node, IALOAD, SALOAD)
            && invariants.arrayAt(node) == null
            && !body.isPrivate(step(node).operand(1)))) {
      copyALoad(step(node));
    } else {
      add(node.clone(Map.of()));
    }
  }

  /** A load from an object that differs from turn to turn. */
  private void copyALoad(Body.Step step) {
    List<VarInsnNode> stack = spill(step);
    int operands = step.code().getOpcode() == GETFIELD ? 1 : 2;
    int below = stack.size() - operands;
    int holder = stack.get(below).var;
    stack.subList(below, stack.size()).forEach(this::add);
    add(step.code().clone(Map.of()));
    Type type =
        step.code() instanceof FieldInsnNode field
            ? Type.getType(field.desc)
            : FieldWeaver.element(step.code().getOpcode() - IALOAD);
    int result = nextSlot + 2 * stack.size();
    add(new VarInsnNode(type.getOpcode(ISTORE), result), Code.hook("order"), Code.load(holder));
    code.add(
        step.code() instanceof FieldInsnNode field
            ? fields.isReadable(field)
            : Code.of(
                new VarInsnNode(LLOAD, ownFrom),
                new VarInsnNode(LLOAD, ownTo),
                Code.hook("isReadableRow")));
    add(new JumpInsnNode(IFEQ, again));
    stack.subList(0, below).forEach(this::add);
    add(new VarInsnNode(type.getOpcode(ILOAD), result));
  }

  private void copyAStore(Body.Step step) {
    Invariants.Value array = invariants.arrayAt(step.code());
    // What a racing request writes to the same array has stamped that array.
    List<Invariants.Value> others =
        invariants.sources.stream().filter(source -> !source.equals(array)).toList();
    if (array == null || !others.isEmpty()) {
      List<VarInsnNode> stack = spill(step);
      int target = stack.get(stack.size() - 3).var;
      if (array == null) {
        add(Code.load(target), Code.hook("isWritable"), new JumpInsnNode(IFEQ, again));
      }
      int site = fields.siteOfAStore(step);
      add(Code.hook("order"));
      for (Invariants.Value source : others) {
        add(load(source), new VarInsnNode(LLOAD, slotOf(headers, source)), Code.load(target));
        add(Code.number(site), Code.hook("relay"));
      }
      stack.forEach(this::add);
    }
    add(step.code().clone(Map.of()));
  }

  /** Empties the stack, as a jump out of the turn needs. Gives the loads that fill it again. */
  private List<VarInsnNode> spill(Body.Step step) {
    List<VarInsnNode> loads = new ArrayList<>();
    for (int at = step.state().getStackSize() - 1; at >= 0; at--) {
      Type kind = Code.kindOf(step.state().getStack(at));
      add(new VarInsnNode(kind.getOpcode(ISTORE), nextSlot + 2 * at));
      loads.add(0, new VarInsnNode(kind.getOpcode(ILOAD), nextSlot + 2 * at));
    }
    return loads;
  }

  private void exit(LabelNode out, AbstractInsnNode jump) {
    List<Object> locals = body.withBrackets(loop.localsAfter.getOrDefault(jump, List.of()));
    target(out, locals);
    leave(locals);
    add(new JumpInsnNode(GOTO, fallsTo.getOrDefault(jump, ((JumpInsnNode) jump).label)));
  }

  /** Takes the labels that came meanwhile, and then stores the fields that were set. */
  private void leave(List<Object> locals, Object... stack) {
    if (!invariants.sources.isEmpty()) {
      add(Code.hook("order"));
    }
    for (Invariants.Value source : invariants.sources) {
      add(
          load(source),
          new VarInsnNode(LLOAD, slotOf(headers, source)),
          Code.hook("readIfChanged"));
    }
    invariants.kept.forEach(
        (field, store) -> {
          LabelNode unset = new LabelNode();
          add(new VarInsnNode(ILOAD, slotOf(wasSet, field)), new JumpInsnNode(IFEQ, unset));
          add(load(requireNonNull(field.holder())), load(field));
          code.add(fields.beforeAStore(store));
          add(store.code().clone(Map.of()));
          target(unset, locals, stack);
        });
  }

  private void target(LabelNode label, List<Object> locals, Object... stack) {
    add(label);
    if (loop.frame != null) {
      add(frame(withOwn(locals), stack));
    }
  }

  private List<Object> withOwn(List<Object> locals) {
    List<Object> all = Code.withObjectsAt(locals, body.spare() + (types.isEmpty() ? 0 : SPARE), 0);
    all.addAll(types);
    return all;
  }

  private static FrameNode frame(List<Object> locals, Object... stack) {
    return new FrameNode(F_NEW, locals.size(), locals.toArray(), stack.length, stack);
  }

  /** Pops a value into a new variable, and gives that. */
  private int store(Object type) {
    int slot = nextSlot;
    add(new VarInsnNode(Code.kindOf(type).getOpcode(ISTORE), slot));
    types.add(type);
    nextSlot += Code.sizeOf(type);
    return slot;
  }

  private void move(Type type, int from, int to) {
    add(new VarInsnNode(type.getOpcode(ILOAD), from), new VarInsnNode(type.getOpcode(ISTORE), to));
  }

  private AbstractInsnNode load(Invariants.Value value) {
    return value.load() instanceof VarInsnNode local
        ? Code.load(local.var)
        : new VarInsnNode(Code.kindOf(value.type()).getOpcode(ILOAD), slotOf(values, value));
  }

  private static int slotOf(Map<Invariants.Value, Integer> slots, Invariants.Value value) {
    return requireNonNull(slots.get(value));
  }

  private static FieldInsnNode access(Invariants.Value value, int opcode) {
    FieldInsnNode field = (FieldInsnNode) value.load();
    return new FieldInsnNode(opcode, field.owner, field.name, field.desc);
  }

  private JumpInsnNode orElse(int test) {
    return new JumpInsnNode(test, woven);
  }

  private Body.Step step(AbstractInsnNode node) {
    return requireNonNull(body.stepOf(node));
  }

  private void add(AbstractInsnNode... nodes) {
    code.add(Code.of(nodes));
  }
}
