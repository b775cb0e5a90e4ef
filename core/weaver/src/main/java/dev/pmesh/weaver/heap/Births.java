package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.SIPUSH;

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
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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
              + "|java/lang/String.(toCharArray|getBytes|split)|java/lang/reflect/Array.newInstance");

  private Births() {}

  private static Set<String> namesOf(Set<Class<?>> types) {
    return types.stream().map(Type::getInternalName).collect(Collectors.toUnmodifiableSet());
  }

  static boolean mayHaveAMark(Class<?> type) {
    return type.isArray()
        || HOLDERS.contains(type)
        || (type.getClassLoader() != null && type.getName().endsWith(BUILDER));
  }

  /** The {@linkplain JdkWeaver#kindsOf kinds} of all that may have one. */
  static int kinds() {
    return HOLDERS.stream()
        .mapToInt(JdkWeaver::kindsOf)
        .reduce(JdkWeaver.kindsOf(byte[].class), (some, more) -> some | more);
  }

  /** What takes the mark for a new object, if anything does. */
  static @Nullable Object contentsOf(Object made) {
    Class<?> type = made.getClass();
    Object contents = WRAPPERS.contains(type) ? Backing.of(type).innermost(made) : made;
    return mayHaveAMark(contents.getClass()) && !Memory.LINKED.isOrderedByUse(contents)
        ? contents
        : null;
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
      if ((holds || WRAPPERS_BY_NAME.contains(call.owner)) && leavesANewObject(body, step, call)) {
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
      } else if (MAY_MAKE.matcher(method).matches() || givesABuilder(body, call)) {
        after(body, step, "adopt");
      }
    }
  }

  /** One of a library with no barriers, such as protobuf's. It is one place. */
  private static boolean givesABuilder(Body body, MethodInsnNode call) {
    return call.desc.endsWith(BUILDER + ";")
        && (call.name.equals("builder") || call.name.endsWith(BUILDER))
        && !call.owner.startsWith("java/")
        && Outline.of(Type.getReturnType(call.desc).getInternalName(), body.loader) == null;
  }

  private static boolean groups(Body body, Body.Step step) {
    return body.steps.stream()
        .anyMatch(
            before ->
                before.next() == step.code()
                    && before.code() instanceof MethodInsnNode collector
                    && collector.owner.equals("java/util/stream/Collectors")
                    && collector.name.equals("groupingBy"));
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
