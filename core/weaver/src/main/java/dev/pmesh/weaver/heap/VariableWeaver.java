package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNullElse;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.POP2;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has a method that can outlive a zone keep the labels of its {@link Variables}. */
final class VariableWeaver {
  static final String SCOPE = "dev/pmesh/enforcer/Scope";

  private VariableWeaver() {}

  private static boolean touchesAScope(MethodInsnNode call) {
    return call.owner.equals(SCOPE) || call.desc.endsWith(SCOPE + ";");
  }

  /** Those with a result that open a scope, or call another such of their class. */
  static Set<String> methodsThatYield(ClassNode type) {
    Set<String> yields = new HashSet<>();
    Predicate<MethodInsnNode> leadsToAScope =
        call ->
            touchesAScope(call)
                || (!yields.isEmpty()
                    && call.owner.equals(type.name)
                    && yields.contains(call.name + call.desc));
    for (int known = -1; known < yields.size(); ) {
      known = yields.size();
      for (MethodNode method : type.methods) {
        if (!method.desc.endsWith("V") && calls(method, leadsToAScope)) {
          yields.add(method.name + method.desc);
        }
      }
    }
    return Set.copyOf(yields);
  }

  /** To make a lambda counts as calling it. */
  static boolean calls(MethodNode method, Predicate<MethodInsnNode> wanted) {
    for (AbstractInsnNode code : method.instructions) {
      AbstractInsnNode meant =
          code instanceof InvokeDynamicInsnNode lambda
                  && lambda.bsmArgs.length > 1
                  && lambda.bsmArgs[1] instanceof Handle target
              ? new MethodInsnNode(
                  INVOKESTATIC, target.getOwner(), target.getName(), target.getDesc())
              : code;
      if (meant instanceof MethodInsnNode call && wanted.test(call)) {
        return true;
      }
    }
    return false;
  }

  static boolean isNeededBy(MethodNode method, ClassLoader loader) {
    return calls(method, call -> touchesAScope(call) || leadsToAScope(call, loader));
  }

  static void weave(Body body) {
    if (!body.changesZone() || !isNeededBy(body.method, body.loader)) {
      return;
    }
    Site site =
        new Site(
            new Site.Position(body.owner.name, body.method.name, 0),
            "a variable of an earlier scope",
            body.owner.name);
    int variables =
        body.bracket(
            Code.of(
                Code.number(body.method.maxLocals), Code.site(site), Code.hook("enterVariables")));
    Set<AbstractInsnNode> afterAThrow = new HashSet<>();
    body.method.tryCatchBlocks.forEach(block -> afterAThrow.add(Code.next(block.handler)));
    for (int i = 0; i < body.steps.size(); i++) {
      Body.Step step = body.steps.get(i);
      AbstractInsnNode code = step.code();
      if (i == 0 || afterAThrow.contains(code)) {
        body.before(step, Code.of(Code.load(variables), Code.hook("endCall")));
      }
      if (i + 1 < body.steps.size() && endsAStatement(code, body.steps.get(i + 1))) {
        body.after(step, Code.of(Code.load(variables), Code.hook("endStatement")));
      }
      if (code instanceof MethodInsnNode) {
        body.after(step, Code.of(Code.load(variables), Code.hook("endCall")));
      } else if (Code.isIn(code, IRETURN, ARETURN)) {
        body.before(step, Code.of(Code.load(variables), Code.hook("giveResult")));
      } else if (code instanceof IincInsnNode count) {
        body.before(step, onVariable(variables, count.var, "stepVariable"));
      } else if (code instanceof VarInsnNode load && Code.isIn(code, ILOAD, ALOAD)) {
        body.before(step, onVariable(variables, load.var, "loadVariable"));
      } else if (code instanceof VarInsnNode store) {
        // A new object may not be constructed yet, and can then be passed to no method.
        boolean passable =
            code.getOpcode() == ASTORE && !step.early() && !Origins.isNew(step.operand(0));
        body.before(step, Code.of(Code.op(passable ? DUP : ACONST_NULL)));
        body.before(step, onVariable(variables, store.var, "storeVariable"));
      }
    }
  }

  static boolean isAScope(FieldNode field) {
    return requireNonNullElse(field.signature, field.desc).contains(SCOPE + ";");
  }

  private static boolean leadsToAScope(MethodInsnNode call, ClassLoader loader) {
    return Outline.find(
            call.owner,
            loader,
            type ->
                type.keepsAScope()
                    || (!type.yields().isEmpty() && type.yields().contains(call.name + call.desc)))
        != null;
  }

  /** A test does not, so what it has read labels the statement that it chooses. */
  private static boolean endsAStatement(AbstractInsnNode code, Body.Step next) {
    return next.state().getStackSize() == 0
        && (code instanceof MethodInsnNode
            || code instanceof FieldInsnNode
            || Code.isIn(code, ISTORE, POP2));
  }

  private static InsnList onVariable(int variables, int slot, String hook) {
    return Code.of(Code.load(variables), Code.number(slot), Code.hook(hook));
  }
}
