package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ALOAD;

import dev.pmesh.enforcer.Sealed;
import java.util.Map;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** The method by which a bounded {@code LinkedHashMap} is shown its eldest entry at each put. */
final class Evictions {
  private Evictions() {}

  private static boolean areDecidedBy(Body body) {
    return !body.isStatic()
        && body.method.name.equals("removeEldestEntry")
        && body.method.desc.equals("(Ljava/util/Map$Entry;)Z");
  }

  private static boolean loads(Body.Step step, int variable) {
    return step.code().getOpcode() == ALOAD && ((VarInsnNode) step.code()).var == variable;
  }

  /** That call has no barrier, or each put would gain the labels of all keys. */
  static boolean asksItsOwnSize(Body body, Body.Step step) {
    return areDecidedBy(body)
        && step.code() instanceof MethodInsnNode call
        && (call.name + call.desc).equals("size()I")
        && body.steps.stream().anyMatch(before -> before.next() == call && loads(before, 0));
  }

  static void weave(Body body, Body.Step step) {
    if (loads(step, 1) && areDecidedBy(body)) {
      body.before(step, Code.of(Code.load(0), Code.load(1), Code.hook("readEldest")));
    }
  }

  /** The key of a sealed value has its label only among those of all keys. */
  static void read(Object map, Map.Entry<?, ?> eldest) {
    Actor.take(
        eldest.getValue() instanceof Sealed
            ? Stamps.inTheTable(map)
            : Stamps.ofKey(map, eldest.getKey()));
  }
}
