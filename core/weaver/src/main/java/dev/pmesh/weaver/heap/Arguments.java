package dev.pmesh.weaver.heap;

import dev.pmesh.weaver.authors.Treatment;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;

/** Which arguments a method with no barriers reads, and which one it writes. */
final class Arguments {
  private static final Pattern OUTPUT =
      Pattern.compile(
          "java/(lang/(Appendable|StringBuilder|StringBuffer)|io/\\w*(Writer|OutputStream|PrintStream))"
              + "|com/google/protobuf/CodedOutputStream");

  private static final Pattern READS_AN_OUTPUT =
      Pattern.compile("append|insert|contentEquals|compareTo|<init>|makeConcat.*");

  private static final Pattern CHANGES_ITS_FIRST =
      Pattern.compile("(parallelS|s)(ort|etAll)|swap|fill|copy|reverse|shuffle|rotate");

  private static final Pattern FILLS_ITS_FIRST =
      Pattern.compile("read\\w*|get|nextBytes|toArray|drainTo|copyInto");
  private static final Pattern FILLED =
      Pattern.compile("\\[.*|java/nio/\\w+Buffer|java/util/Collection");

  private static final Pattern READ_AGAIN =
      Pattern.compile(
          "\\[.*|java/(util/\\w*(Collection|List|Set|Map)|nio/\\w+Buffer|lang/(Iterable|StringB\\w+))");

  private Arguments() {}

  /** The position of the argument that the method writes to, or -1. */
  static int written(String owner, String name, boolean isStatic, Type[] types) {
    int copied = Segments.targetOfCopy(owner, name, types);
    if (copied >= 0) {
      return copied;
    }
    if (name.equals("arraycopy")
        || (types.length == 4 && (name.equals("getChars") || name.equals("getBytes")))) {
      return 2;
    }
    if (owner.startsWith("java/")
        && name.matches("(en|de)code")
        && types.length > 1
        && FILLED.matcher(types[1].getInternalName()).matches()) {
      return 1;
    }

    if (owner.startsWith("io/netty/buffer/") && name.matches("(read|get)Bytes")) {
      int to = name.equals("getBytes") ? 1 : 0;
      return to < types.length && Code.isReference(types[to]) ? to : -1;
    }
    if (name.equals("merge")
        && types.length > 1
        && types[types.length - 1].getInternalName().endsWith("$Builder")) {
      return types.length - 1;
    }
    for (int i = 0; i < types.length; i++) {
      if (OUTPUT.matcher(types[i].getInternalName()).matches()
          && !READS_AN_OUTPUT.matcher(name).matches()) {
        return i;
      }
    }
    if (types.length == 0 || !mayHaveAStamp(types[0])) {
      return -1;
    }
    boolean untyped =
        types[0].getInternalName().equals(Code.OBJECT) && !owner.equals("java/lang/reflect/Array");
    boolean first =
        isStatic
            ? !untyped
                && (Effects.STORES.matcher(name).matches()
                    || CHANGES_ITS_FIRST.matcher(name).matches())
            : owner.startsWith("java/")
                && !Role.RAW.lists(owner)
                && FILLS_ITS_FIRST.matcher(name).matches()
                && FILLED.matcher(types[0].getInternalName()).matches();
    return first ? 0 : -1;
  }

  /** A collection only keeps or compares an item, and what it compares has barriers of its own. */
  static boolean isRead(String owner, Type type) {
    return mayHaveAStamp(type)
        && !type.getInternalName().startsWith("java/util/function/")
        && !(type.getInternalName().equals(Code.OBJECT) && owner.startsWith("java/util/"));
  }

  /** Whether to read it again after the call, as another thread may have written to it. */
  static boolean mayChangeMeanwhile(Type type) {
    return READ_AGAIN.matcher(type.getInternalName()).matches();
  }

  /** Whether a framework is given what may be one of the JDK's containers. */
  static boolean isShown(String owner, Type type) {
    return isAFramework(owner) && type.getInternalName().startsWith("java/") && isRead(owner, type);
  }

  static boolean isAFramework(String owner) {
    return !owner.startsWith("java/") && Treatment.of(owner) == Treatment.OPAQUE;
  }

  /** Whether an offset and a length may follow the argument. */
  static boolean isSliced(Type[] types, int index) {
    return index + 2 < types.length
        && types[index + 1].equals(Type.INT_TYPE)
        && types[index + 2].equals(Type.INT_TYPE);
  }

  static boolean mayHoldArrays(Type type) {
    return type.getDescriptor().startsWith("[[")
        || type.getDescriptor().equals("[L" + Code.OBJECT + ";");
  }

  private static boolean mayHaveAStamp(Type type) {
    return Code.isReference(type)
        && (Treatment.of(type.getInternalName()) != Treatment.PLUMBING
            || Role.HOLDER.lists(type.getInternalName())
            || Keeping.mayBeStamped(type.getInternalName()));
  }
}
