package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.POP;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.files.NativeExit;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.MethodInsnNode;

/** A call of a woven class's native method. It can have no advice, so its callers check it. */
final class NativeCall extends Site implements Runnable {
  private final String owner;
  private @Nullable NativeExit exit;

  private NativeCall(Position position, String owner) {
    super(position, "native code", owner);
    this.owner = owner.replace('/', '.');
  }

  /** Null unless the method is such a one. */
  static @Nullable String ownerOf(MethodInsnNode call, ClassLoader loader) {
    String method = call.name + call.desc;
    Outline found = Outline.find(call.owner, loader, type -> type.methods().contains(method));
    return found != null && found.natives().contains(method) ? found.name() : null;
  }

  static void weave(Body body, Body.Step step, Position position) {
    String owner = step.code() instanceof MethodInsnNode call ? ownerOf(call, body.loader) : null;
    if (owner != null) {
      Site site = new NativeCall(position, owner);
      body.before(step, Code.of(Code.site(site), Code.hook("enterBlindly"), Code.op(POP)));
    }
  }

  /** An initialiser that has read no data only sets its library up. */
  @Override
  public void run() {
    if (Initialisation.unfed() != null && Actor.labelOfWrites(Custody.peekZone()) == null) {
      return;
    }
    if (exit == null) {
      exit = new NativeExit(owner);
    }
    exit.call();
  }
}
