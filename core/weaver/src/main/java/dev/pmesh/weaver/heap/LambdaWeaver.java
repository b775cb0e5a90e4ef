package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;

import java.util.Arrays;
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

  private static boolean fillsANewObject(Body body, Body.Step step, MethodInsnNode target) {
    return Origins.isOnlyRun(step.code())
        && !((InvokeDynamicInsnNode) step.code()).desc.startsWith("()")
        && body.isPrivate(step.operand(0))
        && Arrays.stream(Type.getArgumentTypes(target.desc))
            .noneMatch(type -> Arguments.isRead(target.owner, type));
  }

  static void weave(Body body, Body.Step step) {
    if (!(step.code() instanceof InvokeDynamicInsnNode lambda)
        || !lambda.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
      return;
    }
    Closure.Shape shape = Closure.Shape.of(lambda);
    Type erased = (Type) lambda.bsmArgs[0];
    Type face = Type.getReturnType(lambda.desc);
    MethodInsnNode target = MethodReference.callOf((Handle) lambda.bsmArgs[1]);
    boolean needsBarriers =
        target != null
            && CallWeaver.needsBarriers(target, body.loader)
            && !fillsANewObject(body, step, target);
    if (needsBarriers && !lambda.bsm.getName().equals("metafactory")) {
      // Its serial form names its target, so it can have no bridge, and is treated as a framework.
      if (!lambda.desc.startsWith("()")) {
        Site site = new Site(body.position(step), Origins.field(step.operand(0)), "collection");
        body.before(step, Code.of(Code.op(DUP), Code.site(site), Code.hook("show")));
      }
    } else if (target != null && needsBarriers) {
      Site site = new MethodReference(body.position(step), target, lambda.desc, erased);
      MethodInsnNode bootstrap = Code.hook("reference");
      lambda.bsm =
          new Handle(H_INVOKESTATIC, bootstrap.owner, bootstrap.name, bootstrap.desc, false);
      lambda.bsmArgs = new Object[] {erased, lambda.bsmArgs[2], Site.register(site)};
    }
    if (lambda.desc.startsWith("()")) {
      return;
    }
    boolean carried =
        Code.next(lambda) instanceof MethodInsnNode taker
            && (CARRIES_ITS_LABEL.matcher(taker.owner).matches()
                || Callees.onlyCalls(taker, body.loader));
    if (!carried) {
      Site site = new Closure(body.position(step), shape);
      body.after(
          step,
          Code.of(
              Code.site(site),
              Code.hook("capture"),
              new TypeInsnNode(CHECKCAST, face.getInternalName())));
    }
  }
}
