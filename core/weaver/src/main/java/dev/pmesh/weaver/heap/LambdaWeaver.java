package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;

import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Gives barriers to method references, and a label to what lambdas capture. */
final class LambdaWeaver {
  /** These run a lambda at once, or stamp the place where they keep it, or carry its zone. */
  private static final Pattern CARRIES_ITS_LABEL =
      Pattern.compile("java/util/.*|java/lang/(Iterable|Thread).*|dev/pmesh/enforcer/.*");

  private LambdaWeaver() {}

  static void weave(Body body, Body.Step step) {
    if (!(step.code() instanceof InvokeDynamicInsnNode lambda)
        || !lambda.bsm.getName().equals("metafactory")) {
      return;
    }
    Type erased = (Type) lambda.bsmArgs[0];
    Type face = Type.getReturnType(lambda.desc);
    MethodInsnNode target = MethodReference.callOf((Handle) lambda.bsmArgs[1]);
    if (target != null && CallWeaver.needsBarriers(target, body.loader)) {
      Site site = new MethodReference(body.position(step), target, lambda.desc, erased);
      MethodInsnNode bootstrap = Code.hook("reference");
      lambda.bsm =
          new Handle(H_INVOKESTATIC, bootstrap.owner, bootstrap.name, bootstrap.desc, false);
      lambda.bsmArgs = new Object[] {erased, lambda.bsmArgs[2], Site.register(site)};
    }
    boolean carried =
        Code.next(lambda) instanceof MethodInsnNode taker
            && CARRIES_ITS_LABEL.matcher(taker.owner).matches();
    if (!lambda.desc.startsWith("()") && !carried) {
      Site site = new Closure(body.position(step), face, lambda.name, erased);
      body.after(
          step,
          Code.of(
              Code.site(site),
              Code.hook("capture"),
              new TypeInsnNode(CHECKCAST, face.getInternalName())));
    }
  }
}
