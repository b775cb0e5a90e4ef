package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SASTORE;
import static org.objectweb.asm.Opcodes.TOP;
import static org.objectweb.asm.Opcodes.V1_6;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * An innermost loop that only computes: it has no lock, allocation or handler, and no call but to
 * arithmetic. Nothing in it can change the thread's zone, or publish what it has read.
 */
final class Loop {
  private static final int MAX_NODES = 300;
  private static final int MAX_EXITS = 6;

  /** In the order of the code, with labels and frames. The first is the label of its head. */
  final List<AbstractInsnNode> nodes;

  /** Null in a class file that is older than frames. */
  final @Nullable FrameNode frame;

  /** The variables that it sets. */
  final BitSet changed = new BitSet();

  /** The types of the variables after each jump, as a frame lists them. */
  final Map<AbstractInsnNode, List<Object>> localsAfter = new HashMap<>();

  /** The instructions that a store to an array may come before, in the same turn. */
  final Set<AbstractInsnNode> afterAStore = new HashSet<>();

  /** The conditional jumps that leave it if they are not taken. */
  final Set<AbstractInsnNode> fallOut = new HashSet<>();

  private final Set<AbstractInsnNode> members;

  private Loop(List<AbstractInsnNode> nodes) {
    this.nodes = nodes;
    this.members = new HashSet<>(nodes);
    this.frame = frameAt(nodes.get(0));
  }

  static @Nullable FrameNode frameAt(@Nullable AbstractInsnNode start) {
    for (var node = start; node != null && node.getOpcode() < 0; node = node.getNext()) {
      if (node instanceof FrameNode frame) {
        return frame;
      }
    }
    return null;
  }

  LabelNode head() {
    return (LabelNode) nodes.get(0);
  }

  boolean has(@Nullable AbstractInsnNode node) {
    return members.contains(node);
  }

  /** Call it before anything is put in the method. */
  static List<Loop> findIn(Body body) {
    InsnList code = body.method.instructions;
    Map<LabelNode, Integer> ends = new LinkedHashMap<>();
    for (Body.Step step : body.steps) {
      if (step.code() instanceof JumpInsnNode jump
          && code.indexOf(jump.label) < code.indexOf(jump)) {
        ends.put(jump.label, code.indexOf(jump));
      }
    }
    List<Loop> found = new ArrayList<>();
    ends.forEach(
        (head, end) -> {
          int start = code.indexOf(head);
          Loop loop = end - start < 2 * MAX_NODES ? new Loop(leadingBack(code, start, end)) : null;
          if (loop != null && loop.isQuiet(body) && loop.hasOneWayIn(body) && loop.follow(body)) {
            found.add(loop);
          }
        });
    return found;
  }

  /** Those from which jumps forward can reach a jump to the head. */
  private static List<AbstractInsnNode> leadingBack(InsnList code, int start, int end) {
    Set<AbstractInsnNode> reach = new HashSet<>(Set.of(code.get(start)));
    for (int i = end; i > start; i--) {
      AbstractInsnNode node = code.get(i);
      if ((node instanceof JumpInsnNode jump && reach.contains(jump.label))
          || (goesOn(node) && reach.contains(node.getNext()))) {
        reach.add(node);
      }
    }
    return IntStream.rangeClosed(start, end).mapToObj(code::get).filter(reach::contains).toList();
  }

  private static boolean goesOn(AbstractInsnNode node) {
    return !Code.isIn(node, GOTO, RETURN) && node.getOpcode() != ATHROW;
  }

  private boolean isQuiet(Body body) {
    if (nodes.size() > MAX_NODES || !has(head().getNext())) {
      return false;
    }
    for (AbstractInsnNode node : nodes) {
      int opcode = node.getOpcode();
      boolean quiet =
          node instanceof MethodInsnNode call
              ? Callees.onlyComputes(call, body.loader)
              : node instanceof LdcInsnNode constant
                  ? constant.cst instanceof Number || constant.cst instanceof String
                  : opcode <= GOTO
                      || Code.isIn(node, GETSTATIC, PUTFIELD)
                      || opcode == ARRAYLENGTH
                      || Code.isIn(node, CHECKCAST, INSTANCEOF)
                      || Code.isIn(node, IFNULL, IFNONNULL);
      if (!quiet || opcode == PUTSTATIC) {
        return false;
      }
    }
    return true;
  }

  /** It also has no loop inside it, and lies wholly inside or outside each {@code try}. */
  private boolean hasOneWayIn(Body body) {
    InsnList code = body.method.instructions;
    for (AbstractInsnNode node : code) {
      if (!has(node) && goesOn(node) && has(node.getNext()) && node.getNext() != head()) {
        return false;
      }
      for (LabelNode target : targetsOf(node)) {
        boolean backwards = code.indexOf(target) < code.indexOf(node);
        if (target != head() && has(target) && (backwards || !has(node))) {
          return false;
        }
      }
    }
    int first = code.indexOf(head());
    int last = code.indexOf(nodes.get(nodes.size() - 1));
    for (TryCatchBlockNode block : body.method.tryCatchBlocks) {
      int start = code.indexOf(block.start);
      int end = code.indexOf(block.end);
      if (has(block.handler) || (start <= last && end > first && (start > first || end < last))) {
        return false;
      }
    }
    return true;
  }

  private static List<LabelNode> targetsOf(AbstractInsnNode node) {
    List<LabelNode> targets = new ArrayList<>(0);
    if (node instanceof JumpInsnNode jump) {
      targets.add(jump.label);
    } else if (node instanceof TableSwitchInsnNode choice) {
      targets.add(choice.dflt);
      targets.addAll(choice.labels);
    } else if (node instanceof LookupSwitchInsnNode choice) {
      targets.add(choice.dflt);
      targets.addAll(choice.labels);
    }
    return targets;
  }

  /** Goes through one turn. False if a copy of the loop might not verify. */
  private boolean follow(Body body) {
    Body.Step first = body.stepOf(Code.next(head()));
    if (first == null || first.early() || first.state().getStackSize() > 0) {
      return false;
    }
    int exits = 0;
    for (AbstractInsnNode node : nodes) {
      if (node.getOpcode() >= 0 && body.stepOf(node) == null) {
        return false;
      }
      if (Code.isIn(node, ISTORE, ASTORE)) {
        changed.set(((VarInsnNode) node).var);
      } else if (node instanceof IincInsnNode count) {
        changed.set(count.var);
      }
      if (afterAStore.contains(node) || Code.isIn(node, IASTORE, SASTORE)) {
        targetsOf(node).stream().filter(to -> to != head()).forEach(afterAStore::add);
        if (goesOn(node)) {
          afterAStore.add(node.getNext());
        }
      }
      if (node instanceof JumpInsnNode jump) {
        boolean fallsOut = goesOn(jump) && !has(jump.getNext());
        if (fallsOut || !has(jump.label)) {
          Body.Step outside = body.stepOf(Code.next(fallsOut ? jump : jump.label));
          if (outside == null || outside.state().getStackSize() > 0 || ++exits > MAX_EXITS) {
            return false;
          }
        }
        if (fallsOut) {
          fallOut.add(jump);
        }
      }
    }
    return frame == null ? !Code.isAtLeast(body.owner, V1_6) : keepsItsTypes(body, frame);
  }

  /** Whether the frame of its head holds at each instruction, as its handler will need. */
  private boolean keepsItsTypes(Body body, FrameNode atHead) {
    if (atHead.local.stream().anyMatch(LabelNode.class::isInstance)) {
      return false;
    }
    MethodNode method = body.method;
    var types = new AnalyzerAdapter(body.owner.name, method.access, method.name, method.desc, null);
    atHead.accept(types);
    List<Object> declared = List.copyOf(types.locals);
    for (AbstractInsnNode node : nodes) {
      if (node.getOpcode() < 0 && !(node instanceof FrameNode)) {
        continue;
      }
      if (node instanceof JumpInsnNode) {
        localsAfter.put(node, asInAFrame(types.locals));
      }
      node.accept(types);
      for (int slot = 0; types.locals != null && slot < declared.size(); slot++) {
        Object type = slot < types.locals.size() ? types.locals.get(slot) : TOP;
        if (!declared.get(slot).equals(type) && !declared.get(slot).equals(TOP)) {
          return false;
        }
      }
    }
    return true;
  }

  /** A frame lists a long or a double once. */
  private static List<Object> asInAFrame(List<Object> slots) {
    List<Object> locals = new ArrayList<>();
    for (int slot = 0; slot < slots.size(); ) {
      Object type = slots.get(slot);
      locals.add(type);
      slot += Code.sizeOf(type);
    }
    return locals;
  }

  /** As the frame of its head has it. Without a frame, any reference is an {@code Object}. */
  Object typeAtHead(Body body, int slot) {
    if (frame == null) {
      return Code.frameType(
          Code.kindOf(requireNonNull(body.stepOf(Code.next(head()))).state().getLocal(slot)));
    }
    int at = 0;
    for (Object type : frame.local) {
      if (at == slot) {
        return type;
      }
      at += Code.sizeOf(type);
    }
    return TOP;
  }
}
