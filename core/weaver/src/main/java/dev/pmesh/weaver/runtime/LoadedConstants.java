package dev.pmesh.weaver.runtime;

import java.lang.instrument.Instrumentation;
import java.lang.reflect.Method;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Searches the constant pool of a loaded class. To get its bytes costs as much as to redefine it.
 */
public final class LoadedConstants {
  private final Method poolOf;
  private final Method size;
  private final Method tagAt;
  private final Method memberAt;
  private final Method textAt;

  public LoadedConstants(Instrumentation instrumentation) throws ReflectiveOperationException {
    Linker.open(instrumentation, "java.lang");
    Linker.open(instrumentation, "jdk.internal.reflect");
    poolOf = Class.class.getDeclaredMethod("getConstantPool");
    poolOf.setAccessible(true);
    size = poolOf.getReturnType().getMethod("getSize");
    tagAt = poolOf.getReturnType().getMethod("getTagAt", int.class);
    memberAt = poolOf.getReturnType().getMethod("getMemberRefInfoAt", int.class);
    textAt = poolOf.getReturnType().getMethod("getUTF8At", int.class);
  }

  /** The test is given the internal name of a method's class, and its own. */
  boolean anyMethod(Class<?> type, BiPredicate<String, String> isWanted) {
    return any(
        type,
        "METHODREF",
        memberAt,
        member -> isWanted.test(((String[]) member)[0], ((String[]) member)[1]));
  }

  /** Names and descriptors are texts too. */
  public boolean anyText(Class<?> type, Predicate<String> isWanted) {
    return any(type, "UTF8", textAt, text -> isWanted.test((String) text));
  }

  private boolean any(Class<?> type, String tag, Method valueAt, Predicate<Object> isWanted) {
    try {
      Object pool = poolOf.invoke(type);
      for (int entry = (int) size.invoke(pool) - 1; entry > 0; entry--) {
        if (((Enum<?>) tagAt.invoke(pool, entry)).name().endsWith(tag)
            && isWanted.test(valueAt.invoke(pool, entry))) {
          return true;
        }
      }
      return false;
    } catch (ReflectiveOperationException hasAnUnknownKindOfConstant) {
      return true;
    }
  }
}
