package dev.pmesh.weaver.runtime;

import java.nio.ByteBuffer;
import net.bytebuddy.ClassFileVersion;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.field.FieldDescription;
import net.bytebuddy.description.field.FieldList;
import net.bytebuddy.description.method.MethodList;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.pool.TypePool;
import net.bytebuddy.utility.OpenedClassReader;

/**
 * Raises a class file to Java 7's format, the first with {@code invokedynamic}. Netty 4.1 is built
 * for Java 6, and SLF4J 1.7 for Java 5, which has no stack map frames either.
 */
final class OldClassFiles implements AsmVisitorWrapper {
  private final boolean hasFrames;

  OldClassFiles(byte[] bytes) {
    hasFrames = major(bytes) >= ClassFileVersion.JAVA_V6.getMajorVersion();
  }

  static boolean include(byte[] bytes) {
    return major(bytes) < ClassFileVersion.JAVA_V7.getMajorVersion();
  }

  private static int major(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getShort(6);
  }

  @Override
  public int mergeWriter(int flags) {
    return hasFrames ? flags : flags | ClassWriter.COMPUTE_FRAMES;
  }

  @Override
  public int mergeReader(int flags) {
    return flags;
  }

  @Override
  public ClassVisitor wrap(
      TypeDescription type,
      ClassVisitor next,
      Implementation.Context context,
      TypePool pool,
      FieldList<FieldDescription.InDefinedShape> fields,
      MethodList<?> methods,
      int writerFlags,
      int readerFlags) {
    return new ClassVisitor(OpenedClassReader.ASM_API, next) {
      @Override
      public void visit(
          int version, int access, String name, String signature, String parent, String[] faces) {
        super.visit(Opcodes.V1_7, access, name, signature, parent, faces);
      }

      /** ASM copies a method as it is, without frames, unless something stands in between. */
      @Override
      public MethodVisitor visitMethod(
          int access, String name, String descriptor, String signature, String[] thrown) {
        return new MethodVisitor(
            api, super.visitMethod(access, name, descriptor, signature, thrown)) {};
      }
    };
  }
}
