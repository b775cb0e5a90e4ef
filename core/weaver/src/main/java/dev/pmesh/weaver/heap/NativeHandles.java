package dev.pmesh.weaver.heap;

import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Treatment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.objectweb.asm.Type;

/** Puts a {@link NativeCall} before each handle to native code, also before an enforcer starts. */
final class NativeHandles {
  private static final String LINKER = "jdk.internal.foreign.";

  private NativeHandles() {}

  static MethodHandle found(MethodHandle plain, Class<?> type, String name, MethodType shape) {
    String owner =
        Outline.of(type) == null
            ? null
            : NativeCall.ownerOf(
                Type.getInternalName(type),
                name + shape.toMethodDescriptorString(),
                type.getClassLoader());
    return owner == null ? plain : checked(plain, owner, name);
  }

  /** The sink of a foreign function has the package of the class that has made its handle. */
  static MethodHandle foreign(MethodHandle plain) {
    String maker =
        Callers.walk(
            frames ->
                frames
                    .filter(frame -> !Callers.isReflection(frame))
                    .map(StackWalker.StackFrame::getClassName)
                    .dropWhile(name -> !name.startsWith(LINKER))
                    .dropWhile(name -> name.startsWith(LINKER))
                    .findFirst()
                    .orElseThrow());
    return Treatment.of(maker) == Treatment.WOVEN
        ? checked(plain, maker.replace('.', '/'), "downcall")
        : plain;
  }

  private static MethodHandle checked(MethodHandle plain, String owner, String name) {
    try {
      MethodHandle check =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(NativeCall.unseen(owner, name));
      return MethodHandles.foldArguments(plain, check).withVarargs(plain.isVarargsCollector());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot guard the native code of " + owner, e);
    }
  }
}
