package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.SWAP;

import java.lang.invoke.LambdaMetafactory;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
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
    boolean bound = !lambda.desc.startsWith("()");
    boolean needsBarriers =
        target != null
            && CallWeaver.needsBarriers(target, body.loader)
            && !fillsANewObject(body, step, target);
    InsnList wrappers = new InsnList();
    if (target != null && needsBarriers) {
      Site site = new MethodReference(body.position(step), target, lambda.desc, erased);
      if (shape.serialisable()) {
        // Its serial form names its target, so the bridge needs a second reference.
        InvokeDynamicInsnNode second = (InvokeDynamicInsnNode) lambda.clone(Map.of());
        pointAtABridge(second, site);
        body.before(step, bound ? Code.of(Code.op(DUP), second, Code.op(SWAP)) : Code.of(second));
        wrappers.add(Code.site(new Closure(body.position(step), shape)));
        wrappers.add(Code.hook("serialisable"));
      } else {
        pointAtABridge(lambda, site);
      }
    }
    if (bound && HeapBarriers.areInCode() && !isCarried(lambda, body.loader)) {
      wrappers.add(Code.site(new Closure(body.position(step), shape)));
      wrappers.add(Code.hook("capture"));
    }
    if (wrappers.size() > 0) {
      wrappers.add(new TypeInsnNode(CHECKCAST, face.getInternalName()));
      body.after(step, wrappers);
    }
  }

  /** The instruction for {@code supplier::get}. */
  static InvokeDynamicInsnNode referenceToGet(Type supplier, Site.Position position) {
    Type get = Type.getMethodType(Type.getObjectType(Code.OBJECT));
    String factory = Type.getMethodDescriptor(supplier, supplier);
    var reference = new InvokeDynamicInsnNode("get", factory, null, get, null, get);
    var target =
        new MethodInsnNode(INVOKEINTERFACE, supplier.getInternalName(), "get", get.getDescriptor());
    pointAtABridge(reference, new MethodReference(position, target, factory, get));
    return reference;
  }

  private static boolean isCarried(InvokeDynamicInsnNode lambda, ClassLoader loader) {
    return Code.next(lambda) instanceof MethodInsnNode taker
        && (CARRIES_ITS_LABEL.matcher(taker.owner).matches() || Callees.onlyCalls(taker, loader));
  }

  private static void pointAtABridge(InvokeDynamicInsnNode lambda, Site site) {
    lambda.bsm = Code.bootstrap("reference");
    Object[] terms = Arrays.copyOf(lambda.bsmArgs, Math.max(4, lambda.bsmArgs.length));
    terms[1] = Site.register(site);
    terms[3] = terms[3] instanceof Integer flags ? flags & ~LambdaMetafactory.FLAG_SERIALIZABLE : 0;
    lambda.bsmArgs = terms;
  }
}
