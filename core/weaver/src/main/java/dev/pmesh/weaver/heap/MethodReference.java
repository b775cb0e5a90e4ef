package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * A reference such as {@code list::add}. The JVM would call it from a class that no agent sees, so
 * it is pointed at a woven bridge. That is in a class of its own, as a loaded one gains no method.
 */
final class MethodReference extends Site {
  private static final AtomicInteger BRIDGES = new AtomicInteger();

  private final MethodInsnNode target;
  private final Type[] parameters;
  private final boolean dropsResult;

  /**
   * Makes one.
   *
   * @param factory the descriptor of the instruction, which takes what the reference captures
   * @param erased the type of the interface's method
   */
  MethodReference(Position position, MethodInsnNode target, String factory, Type erased) {
    super(position, "a method reference", position.className());
    List<Type> all = new ArrayList<>(List.of(Type.getArgumentTypes(target.desc)));
    if (target.getOpcode() != INVOKESTATIC && target.getOpcode() != INVOKESPECIAL) {
      all.add(0, Type.getObjectType(target.owner));
    }
    Collections.copy(all, List.of(Type.getArgumentTypes(factory)));
    this.target = target;
    this.parameters = all.toArray(Type[]::new);
    this.dropsResult = erased.getReturnType().getSize() == 0;
  }

  /** Null for a method of the caller's own. */
  static @Nullable MethodInsnNode callOf(Handle method) {
    int opcode =
        switch (method.getTag()) {
          case H_INVOKEVIRTUAL -> INVOKEVIRTUAL;
          case H_INVOKEINTERFACE -> INVOKEINTERFACE;
          case H_INVOKESTATIC -> INVOKESTATIC;
          case H_NEWINVOKESPECIAL -> INVOKESPECIAL;
          default -> -1;
        };
    return opcode < 0
        ? null
        : new MethodInsnNode(
            opcode, method.getOwner(), method.getName(), method.getDesc(), method.isInterface());
  }

  MethodHandle bridge(MethodHandles.Lookup caller) throws ReflectiveOperationException {
    boolean constructs = target.getOpcode() == INVOKESPECIAL;
    Type actual = constructs ? Type.getObjectType(target.owner) : Type.getReturnType(target.desc);
    Type result = dropsResult ? Type.VOID_TYPE : actual;
    MethodNode bridge =
        new MethodNode(
            ACC_STATIC, "call", Type.getMethodDescriptor(result, parameters), null, null);
    if (constructs) {
      bridge.visitTypeInsn(NEW, target.owner);
      bridge.visitInsn(DUP);
    }
    bridge.instructions.add(Code.loadAll(parameters, 0));
    bridge.instructions.add(target.clone(Map.of()));
    if (dropsResult && actual.getSize() > 0) {
      bridge.visitInsn(actual.getSize() == 1 ? POP : POP2);
    }
    bridge.visitInsn(result.getOpcode(IRETURN));
    bridge.visitMaxs(2 * parameters.length + 2, 2 * parameters.length);

    ClassNode type = Code.companion(position().className(), "Bridge", BRIDGES.incrementAndGet());
    type.methods.add(bridge);
    ClassLoader loader = caller.lookupClass().getClassLoader();
    try {
      Body body = new Body(type, bridge, loader);
      CallWeaver.prepare(body);
      body.steps.forEach(step -> CallWeaver.weave(body, step, position()));
      body.finish();
    } catch (AnalyzerException e) {
      throw new LinkageError("cannot weave the method reference at " + position(), e);
    }
    return caller.findStatic(
        caller.defineClass(Code.write(type)),
        bridge.name,
        MethodType.fromMethodDescriptorString(bridge.desc, loader));
  }
}
