package dev.pmesh.weaver.runtime;

import java.lang.instrument.Instrumentation;
import java.util.function.BiPredicate;
import org.objectweb.asm.ClassReader;

/** Tells from a class's constant pool whether it calls certain methods. */
final class CalledMethods {
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;

  private final BiPredicate<String, String> isWanted;
  private final LoadedConstants constants;

  /** The test is given the internal name of a method's class, and its own. */
  CalledMethods(Instrumentation instrumentation, BiPredicate<String, String> isWanted)
      throws ReflectiveOperationException {
    this.isWanted = isWanted;
    this.constants = new LoadedConstants(instrumentation);
  }

  boolean anyIn(Class<?> type) {
    return constants.anyMethod(type, isWanted);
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
