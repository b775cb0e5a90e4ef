package dev.pmesh.weaver.runtime;

import java.lang.reflect.Method;
import net.bytebuddy.asm.AsmVisitorWrapper.ForDeclaredMethods.MethodVisitorWrapper;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.Handle;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;
import net.bytebuddy.pool.TypePool;
import net.bytebuddy.utility.OpenedClassReader;

/** See {@link Weaver#intercept}. */
record Interception(String member, Method bootstrap, int handler) implements MethodVisitorWrapper {
  private static final String HANDLER =
      "(Ljava/lang/Object;Ljava/lang/Object;Ljava/lang/invoke/MethodHandle;)Ljava/lang/Object;";

  @Override
  public MethodVisitor wrap(
      TypeDescription type,
      MethodDescription method,
      MethodVisitor code,
      Implementation.Context context,
      TypePool pool,
      int writerFlags,
      int readerFlags) {
    return new MethodVisitor(OpenedClassReader.ASM_API, code) {
      @Override
      public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
        if (opcode == Opcodes.GETFIELD && name.equals(member)) {
          replace(
              new Handle(Opcodes.H_GETFIELD, owner, name, descriptor, false),
              Type.getType(descriptor));
        } else {
          super.visitFieldInsn(opcode, owner, name, descriptor);
        }
      }

      @Override
      public void visitMethodInsn(
          int opcode, String owner, String name, String descriptor, boolean ofInterface) {
        if (opcode == Opcodes.INVOKEINTERFACE
            && name.equals(member)
            && descriptor.startsWith("()")) {
          replace(
              new Handle(Opcodes.H_INVOKEINTERFACE, owner, name, descriptor, true),
              Type.getReturnType(descriptor));
        } else {
          super.visitMethodInsn(opcode, owner, name, descriptor, ofInterface);
        }
      }

      private void replace(Handle original, Type result) {
        Handle link =
            new Handle(
                Opcodes.H_INVOKESTATIC,
                Type.getInternalName(bootstrap.getDeclaringClass()),
                bootstrap.getName(),
                Type.getMethodDescriptor(bootstrap),
                false);
        visitVarInsn(Opcodes.ALOAD, 0);
        visitLdcInsn(original);
        visitInvokeDynamicInsn("intercept", HANDLER, link, handler);
        visitTypeInsn(Opcodes.CHECKCAST, result.getInternalName());
      }

      @Override
      public void visitMaxs(int stack, int locals) {
        super.visitMaxs(stack + 2, locals);
      }
    };
  }
}
