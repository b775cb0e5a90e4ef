package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.DUP2_X1;
import static org.objectweb.asm.Opcodes.DUP2_X2;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.LASTORE;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.SASTORE;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The only barriers in a framework's own code. To read an array that it has found as an object,
 * wherever that was, it must cast it or ask for its length by reflection. Either reads it as a
 * whole. Its stores in such a method, or by reflection, stamp an array that it was {@link Shown}.
 * It stamps any map's entry whose value it sets, as an entry has no way back to its map. And its
 * own objects look for their stamps when any code lists or prints them, and its concurrent maps
 * again for each item.
 */
final class ArrayCasts {
  private static final String REFLECTION = "java/lang/reflect/Array";
  private static final String ENTRY = "java/util/Map$Entry";
  private static final String SET_VALUE = "setValue";
  private static final String NEXT = "()Ljava/lang/Object;";
  private static final int CLASS_TAG = 7;
  private static final int INTERFACE_METHOD_TAG = 11;
  private static final Set<String> GIVE_A_COPY =
      Set.of("clone", "toArray", "copyOf", "copyOfRange", "newInstance");

  static final Set<String> SHOW_THE_CONTENTS =
      Set.of("iterator", "entrySet", "keySet", "values", "toString");

  /** These show what other threads put after they began. */
  private static final Pattern LIVE_ITERATOR =
      Pattern.compile(".*/(\\w*Concurrent\\w*Map|MapMakerInternalMap)\\$\\w*Iterator");

  private ArrayCasts() {}

  private static boolean isALiveIterator(String type) {
    return type.endsWith("Iterator") && LIVE_ITERATOR.matcher(type).matches();
  }

  /** Whether a class that has such a step must have this constant. */
  static boolean isASign(String constant) {
    return constant.startsWith("[")
        || constant.equals(REFLECTION)
        || constant.equals(SET_VALUE)
        || SHOW_THE_CONTENTS.contains(constant)
        || isALiveIterator(constant);
  }

  /** Null if the class is to stay as it is. */
  static byte @Nullable [] weave(byte[] file, boolean loaded) {
    ClassReader reader = Code.reader(file);
    boolean isLive = isALiveIterator(reader.getClassName());
    if (!isLive
        && !mayHaveAStep(reader, file)
        && Code.parse(file, ClassReader.SKIP_CODE).methods.stream()
            .noneMatch(ArrayCasts::showsTheContents)) {
      return null;
    }
    ClassNode type = Code.parse(file, 0);
    if (loaded) {
      Code.prepareToRedefine(type);
    }
    boolean changed = false;
    for (MethodNode method : type.methods) {
      int size = method.instructions.size();
      weaveStores(type.name, method, weave(method));
      if (showsTheContents(method)) {
        method.instructions.insert(Code.of(Code.load(0), Code.hook("readWrapperInJdk")));
      }
      if (isLive && method.name.equals("next") && method.desc.equals(NEXT)) {
        JdkWeaver.atReturns(method, () -> Code.of(Code.load(0), Code.hook("readWrapperInJdk")));
      }
      changed |= method.instructions.size() > size;
    }
    return changed ? Code.write(type) : null;
  }

  private static boolean showsTheContents(MethodNode method) {
    return SHOW_THE_CONTENTS.contains(method.name)
        && method.desc.startsWith("()")
        && (method.access & (ACC_STATIC | ACC_ABSTRACT | ACC_NATIVE | ACC_BRIDGE)) == 0;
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

  private static void weaveStores(String owner, MethodNode method, boolean casts) {
    for (AbstractInsnNode code : method.instructions.toArray()) {
      if (casts && Code.isIn(code, IASTORE, SASTORE)) {
        boolean wide = code.getOpcode() == LASTORE || code.getOpcode() == DASTORE;
        method.instructions.insertBefore(code, writeFound(wide));
      } else if (code instanceof MethodInsnNode call) {
        if (call.owner.equals(REFLECTION) && call.name.startsWith("set")) {
          method.instructions.insertBefore(code, writeFound(call.desc.matches(".*[JD]\\)V")));
        } else if (call.owner.equals(ENTRY) && call.name.equals(SET_VALUE)) {
          Site site = new Site(new Site.Position(owner, method.name, 0), "a map's entry", owner);
          method.instructions.insertBefore(
              code,
              Code.of(Code.op(DUP2), Code.op(POP), Code.site(site), Code.hook("writeArgument")));
        }
      }
    }
  }

  /** The array is under an index and a value. */
  private static InsnList writeFound(boolean wide) {
    InsnList code =
        wide
            ? Code.of(Code.op(DUP2_X2), Code.op(POP2), Code.op(DUP2_X2), Code.op(POP))
            : Code.of(Code.op(DUP2_X1), Code.op(POP2), Code.op(DUP_X2));
    code.add(Code.hook("writeFound"));
    return code;
  }

  /**
   * It looks for the bytes of a cast, since most classes that name an array's type only make one.
   */
  private static boolean mayHaveAStep(ClassReader file, byte[] bytes) {
    char[] text = new char[file.getMaxStringLength()];
    for (int entry = file.getItemCount() - 1; entry > 0; entry--) {
      int at = file.getItem(entry);
      String type = at != 0 && file.readByte(at - 1) == CLASS_TAG ? file.readUTF8(at, text) : "";
      if (type.equals(REFLECTION)
          || (at != 0 && setsAnEntry(file, at, text))
          || (type.startsWith("[") && hasACast(bytes, file.header, entry))) {
        return true;
      }
    }
    return false;
  }

  private static boolean setsAnEntry(ClassReader file, int constant, char[] text) {
    return file.readByte(constant - 1) == INTERFACE_METHOD_TAG
        && file.readClass(constant, text).equals(ENTRY)
        && file.readUTF8(file.getItem(file.readUnsignedShort(constant + 2)), text)
            .equals(SET_VALUE);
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
