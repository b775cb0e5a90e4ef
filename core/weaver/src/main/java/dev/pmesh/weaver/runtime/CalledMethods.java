package dev.pmesh.weaver.runtime;

import java.util.function.BiPredicate;
import org.objectweb.asm.ClassReader;

/** Tells from a class's constant pool whether it calls certain methods. */
final class CalledMethods {
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;

  private CalledMethods() {}

  /** The test is given the internal name of a method's class, and its own. */
  static boolean anyIn(ClassReader file, BiPredicate<String, String> isWanted) {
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
