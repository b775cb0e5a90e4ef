package dev.pmesh.weaver.runtime;

import java.lang.instrument.Instrumentation;
import java.lang.reflect.Method;
import java.util.function.BiPredicate;
import org.objectweb.asm.ClassReader;

/** Tells from a class's constant pool whether it calls certain methods. */
final class CalledMethods {
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;

  private final BiPredicate<String, String> isWanted;
  private final Method poolOf;
  private final Method size;
  private final Method tagAt;
  private final Method memberAt;

  /** The test is given the internal name of a method's class, and its own. */
  CalledMethods(Instrumentation instrumentation, BiPredicate<String, String> isWanted)
      throws ReflectiveOperationException {
    this.isWanted = isWanted;
    Linker.open(instrumentation, "java.lang");
    Linker.open(instrumentation, "jdk.internal.reflect");
    poolOf = Class.class.getDeclaredMethod("getConstantPool");
    poolOf.setAccessible(true);
    size = poolOf.getReturnType().getMethod("getSize");
    tagAt = poolOf.getReturnType().getMethod("getTagAt", int.class);
    memberAt = poolOf.getReturnType().getMethod("getMemberRefInfoAt", int.class);
  }

  /** Asks the JVM, since getting a loaded class's bytes costs as much as redefining it. */
  boolean anyIn(Class<?> type) {
    try {
      Object pool = poolOf.invoke(type);
      for (int entry = (int) size.invoke(pool) - 1; entry > 0; entry--) {
        if (((Enum<?>) tagAt.invoke(pool, entry)).name().endsWith("METHODREF")) {
          String[] member = (String[]) memberAt.invoke(pool, entry);
          if (isWanted.test(member[0], member[1])) {
            return true;
          }
        }
      }
      return false;
    } catch (ReflectiveOperationException hasAnUnknownKindOfConstant) {
      return true;
    }
  }

  boolean anyIn(ClassReader file) {
    char[] text = new char[file.getMaxStringLength()];
    for (int entry = file.getItemCount() - 1; entry > 0; entry--) {
      int at = file.getItem(entry);
      int tag = at == 0 ? 0 : file.readByte(at - 1);
      if ((tag == METHOD || tag == INTERFACE_METHOD)
          && isWanted.test(
              file.readClass(at, text),
              file.readUTF8(file.getItem(file.readUnsignedShort(at + 2)), text))) {
        return true;
      }
    }
    return false;
  }
}
