package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.SIPUSH;

import dev.pmesh.weaver.authors.Treatment;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Has the arrays, containers and builders that a method makes {@linkplain Headers marked} as its
 * request's, unless no other code ever has them. Those that are made to be shared between threads
 * get no mark.
 */
final class Births {
  /** Those that have their contents themselves. */
  private static final Set<Class<?>> HOLDERS =
      Set.of(
          ArrayList.class,
          LinkedList.class,
          ArrayDeque.class,
          PriorityQueue.class,
          HashMap.class,
          LinkedHashMap.class,
          TreeMap.class,
          EnumMap.class,
          IdentityHashMap.class,
          BitSet.class,
          StringBuilder.class,
          StringJoiner.class,
          ByteArrayOutputStream.class);

  private static final Set<Class<?>> WRAPPERS =
      Set.of(HashSet.class, LinkedHashSet.class, TreeSet.class);

  private static final String BUILDER = "Builder";
  private static final Set<String> HOLDERS_BY_NAME = namesOf(HOLDERS);
  private static final Set<String> WRAPPERS_BY_NAME = namesOf(WRAPPERS);

  /** Their results are always new. */
  private static final Pattern COPIES =
      Pattern.compile("java/util/Arrays.copyOf(Range)?|\\[.*\\.clone");

  /** Their results are nearly always new, and now and then written. */
  private static final Pattern MAY_MAKE =
      Pattern.compile(
          "java/util/stream/\\w+.(collect|toArray)|java/util/\\w+.toArray"
              + "|java/lang/String.(toCharArray|getBytes|split)|java/lang/reflect/Array.newInstance"
              + "|org/apache/kafka/clients/producer/ProducerRecord.headers");

  /** So are the arrays that a library's methods of such a name give. */
  private static final Pattern ENCODES =
      Pattern.compile("(to|write|encode|decode|serialize|read|digest|doFinal)([A-Z]\\w*)?");

  private static final Pattern CREATES = Pattern.compile("(create|new)([A-Z]\\w*)?");

  private Births() {}

  private static Set<String> namesOf(Set<Class<?>> types) {
    return types.stream().map(Type::getInternalName).collect(Collectors.toUnmodifiableSet());
  }

  static boolean isAContainer(String type) {
    return HOLDERS_BY_NAME.contains(type) || WRAPPERS_BY_NAME.contains(type);
  }

  static boolean isAContainer(Class<?> type) {
    return HOLDERS.contains(type) || WRAPPERS.contains(type);
  }

  static boolean isABuilder(Class<?> type) {
    return type.getName().endsWith(BUILDER);
  }

  /** Its map has its contents. */
  static boolean isASet(Class<?> type) {
    return WRAPPERS.contains(type);
  }

  /** False for most classes that never have one. It loads no class, and runs no barrier. */
  static boolean mayHaveAMark(Class<?> type) {
    return type.isArray() || type.getClassLoader() != null || HOLDERS.contains(type);
  }

  /** Whether a new object of the class is to have one. */
  static boolean takesAMark(Class<?> type) {
    if (type.isArray() || type.getClassLoader() == null) {
      return mayHaveAMark(type);
    }
    return isABuilder(type)
        || (Treatment.of(type.getName(), type.getClassLoader()) == Treatment.OPAQUE
            && !ConcurrentMap.class.isAssignableFrom(type)
            && !Role.CACHE.covers(type)
            && !Role.SERVICE.covers(type)
            && !Role.ADVISED.covers(type)
            && !Role.INTERNER.covers(type));
  }

  /** The {@linkplain JdkWeaver#kindsOf kinds} of all that may have one. */
  static int kinds() {
    return HOLDERS.stream()
        .mapToInt(JdkWeaver::kindsOf)
        .reduce(JdkWeaver.kindsOf(byte[].class), (some, more) -> some | more);
  }

  /** What has the contents of a new map or set. */
  static Object contentsOf(Object made) {
    Class<?> type = made.getClass();
    return WRAPPERS.contains(type) ? Backing.of(type).innermost(made) : made;
  }

  static void weave(Body body, Body.Step step) {
    AbstractInsnNode code = step.code();
    if (body.method.name.equals("<clinit>") || !body.isShared(code)) {
      return;
    }
    if (code.getOpcode() == NEWARRAY || code.getOpcode() == ANEWARRAY) {
      // One of objects that is written out mostly carries a call's arguments.
      if (code.getOpcode() == NEWARRAY || !isWrittenOut(step)) {
        after(body, step, "born");
      }
    } else if (code instanceof MultiANewArrayInsnNode rows) {
      body.after(step, Code.of(Code.op(DUP), Code.number(rows.dims), Code.hook("bornWithRows")));
    } else if (code instanceof MethodInsnNode call) {
      weaveCall(body, step, call);
    }
  }

  private static boolean isWrittenOut(Body.Step step) {
    return Code.isIn(step.next(), DUP, DUP) && Code.isIn(Code.next(step.next()), ICONST_0, SIPUSH);
  }

  private static void weaveCall(Body body, Body.Step step, MethodInsnNode call) {
    if (call.name.equals(Code.CONSTRUCTOR)) {
      boolean holds = HOLDERS_BY_NAME.contains(call.owner) && !call.desc.equals("(IFZ)V");
      if ((holds || WRAPPERS_BY_NAME.contains(call.owner) || Arguments.isAFramework(call.owner))
          && leavesANewObject(body, step, call)) {
        after(body, step, holds ? "born" : "adopt");
      }
    } else if (call.desc.endsWith(";") || call.desc.contains(")[")) {
      String method = call.owner + "." + call.name;
      if (COPIES.matcher(method).matches()) {
        after(body, step, "born");
      } else if (method.equals("java/nio/ByteBuffer.allocate")) {
        after(body, step, "bornBuffer");
      } else if (call.name.equals("collect") && groups(body, step)) {
        after(body, step, "adoptGroups");
      } else if (MAY_MAKE.matcher(method).matches()
          || givesAnEncoding(body, call)
          || givesABuilder(body, call)
          || isAFactory(call)) {
        after(body, step, "adopt");
      }
    }
  }

  private static boolean givesAnEncoding(Body body, MethodInsnNode call) {
    return call.desc.endsWith(")[B")
        && ENCODES.matcher(call.name).matches()
        && Outline.of(call.owner, body.loader) == null;
  }

  /** As {@code ArrayListMultimap.create} and {@code ObjectMapper.createObjectNode} are. */
  private static boolean isAFactory(MethodInsnNode call) {
    return CREATES.matcher(call.name).matches() && Arguments.isAFramework(call.owner);
  }

  /** One of a library with no barriers, such as protobuf's. It is one place. */
  private static boolean givesABuilder(Body body, MethodInsnNode call) {
    return call.desc.endsWith(BUILDER + ";")
        && (call.name.equals("builder") || call.name.endsWith(BUILDER))
        && !call.owner.startsWith("java/")
        && Outline.of(Type.getReturnType(call.desc).getInternalName(), body.loader) == null;
  }

  private static boolean groups(Body body, Body.Step step) {
    MethodInsnNode collector = body.callBefore(step);
    return collector != null
        && collector.owner.equals("java/util/stream/Collectors")
        && collector.name.equals("groupingBy");
  }

  private static boolean leavesANewObject(Body body, Body.Step step, MethodInsnNode call) {
    int arguments = Type.getArgumentTypes(call.desc).length;
    BasicValue made = step.operand(arguments);
    AbstractInsnNode source = Origins.sourceOf(made);
    return source != null
        && body.isShared(source)
        && step.state().getStackSize() > arguments + 1
        && step.operand(arguments + 1).equals(made);
  }

  private static void after(Body body, Body.Step step, String hook) {
    body.after(step, Code.of(Code.op(DUP), Code.hook(hook)));
  }
}
