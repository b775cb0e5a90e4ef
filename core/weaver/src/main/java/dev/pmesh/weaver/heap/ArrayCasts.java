package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The one barrier in a framework's own code. To read an array that it has found as an object,
 * wherever that was, it must cast it or ask for its length by reflection. Either reads it as a
 * whole.
 */
final class ArrayCasts {
  private static final String REFLECTION = "java/lang/reflect/Array";
  private static final int CLASS_TAG = 7;
  private static final Set<String> GIVE_A_COPY =
      Set.of("clone", "toArray", "copyOf", "copyOfRange", "newInstance");

  private ArrayCasts() {}

  /** Whether a class that has such a step must have this constant. */
  static boolean isASign(String constant) {
    return constant.startsWith("[") || constant.equals(REFLECTION);
  }

  /** Null if the class is to stay as it is. */
  static byte @Nullable [] weave(byte[] file, boolean loaded) {
    if (!mayHaveAStep(file)) {
      return null;
    }
    ClassNode type = Code.parse(file, 0);
    if (loaded) {
      Code.prepareToRedefine(type);
    }
    boolean changed = false;
    for (MethodNode method : type.methods) {
      changed |= weave(method);
    }
    return changed ? Code.write(type) : null;
  }

  static boolean weave(MethodNode method) {
    int size = method.instructions.size();
    for (AbstractInsnNode code : method.instructions.toArray()) {
      if (code.getOpcode() == CHECKCAST
          && ((TypeInsnNode) code).desc.startsWith("[")
          && !(Code.previous(code) instanceof MethodInsnNode source
              && GIVE_A_COPY.contains(source.name))) {
        method.instructions.insert(code, Code.of(Code.op(DUP), Code.hook("readInJdk")));
      } else if (code instanceof MethodInsnNode call
          && call.owner.equals(REFLECTION)
          && call.name.equals("getLength")) {
        method.instructions.insertBefore(code, Code.of(Code.op(DUP), Code.hook("readInJdk")));
      }
    }
    return method.instructions.size() > size;
  }

  /**
   * It looks for the bytes of a cast, since most classes that name an array's type only make one.
   */
  private static boolean mayHaveAStep(byte[] bytes) {
    ClassReader file = Code.reader(bytes);
    char[] text = new char[file.getMaxStringLength()];
    for (int entry = file.getItemCount() - 1; entry > 0; entry--) {
      int at = file.getItem(entry);
      String type = at != 0 && file.readByte(at - 1) == CLASS_TAG ? file.readUTF8(at, text) : "";
      if (type.equals(REFLECTION)
          || (type.startsWith("[") && hasACast(bytes, file.header, entry))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasACast(byte[] file, int from, int castTo) {
    for (int i = from; i < file.length - 2; i++) {
      if (file[i] == (byte) CHECKCAST
          && file[i + 1] == (byte) (castTo >> Byte.SIZE)
          && file[i + 2] == (byte) castTo) {
        return true;
      }
    }
    return false;
  }
}
