package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.RETURN;

import com.google.common.collect.MapMaker;
import dev.pmesh.weaver.authors.Treatment;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * What {@link Origins} knows of the methods that code calls. It asks only about what would need a
 * {@link Cell} or a {@link Closure}, and looks only into a method that nothing can override.
 */
final class Callees {
  /** In place of an argument's position, to ask about the result. */
  static final int RESULT = -1;

  private static final int MAX_DEPTH = 3;
  private static final Pattern NEEDS_A_CELL =
      Pattern.compile("\\[[^L\\[]|Ljava/(nio/\\w*Buffer|lang/StringBuilder);");
  private static final Pattern BORROWS =
      Pattern.compile(
          "java/lang/(System.arraycopy|String(Builder)?\\..*)|java/nio/\\w+Buffer.(put|get)"
              + "|java/util/Arrays.(fill|copyOf(Range)?|equals|hashCode|sort|toString|binarySearch)");
  private static final Pattern MAKES =
      Pattern.compile(
          "java/lang/String.(getBytes|toCharArray|split)|java/nio/\\w+Buffer.allocate(Direct)?"
              + "|java/util/Arrays.copyOf(Range)?|\\[.*\\.clone");
  private static final Pattern OF_NUMBERS = Pattern.compile("\\([ZBCSIJFD]*\\)[ZBCSIJFD]");
  private static final Pattern ARITHMETIC =
      Pattern.compile(
          "java/lang/((Strict)?Math.(?!random).*|(Long|Integer|Short|Byte|Character|Double|Float|Boolean)\\..*"
              + "|String.(charAt|length|isEmpty|codePointAt|hashCode))");

  private static final Map<ClassLoader, Map<String, Boolean>> KNOWN =
      new MapMaker().weakKeys().makeMap();

  private Callees() {}

  /** Whether the method has let go of the argument when it returns. */
  static boolean borrows(MethodInsnNode call, int argument, ClassLoader loader, int depth) {
    if (call.owner.startsWith("java/")) {
      return BORROWS.matcher(call.owner + "." + call.name).matches()
          && (call.name.equals("arraycopy")
              || needsACell(Type.getArgumentTypes(call.desc)[argument]));
    }
    return needsACell(Type.getArgumentTypes(call.desc)[argument])
        && staysPrivate(call, argument, loader, depth);
  }

  /** Whether the method does nothing with its last argument but call it. */
  static boolean onlyCalls(MethodInsnNode call, ClassLoader loader) {
    int count = Type.getArgumentTypes(call.desc).length;
    return count > 0 && !call.owner.startsWith("java/") && staysPrivate(call, count - 1, loader, 0);
  }

  /** Whether no other code has the result. */
  static boolean makes(MethodInsnNode call, ClassLoader loader, int depth) {
    Type result = Type.getReturnType(call.desc);
    if (call.owner.startsWith("java/") || call.owner.startsWith("[")) {
      return Code.isReference(result) && MAKES.matcher(call.owner + "." + call.name).matches();
    }
    return needsACell(result) && staysPrivate(call, RESULT, loader, depth);
  }

  /** Whether the method only works out a number from its arguments. */
  static boolean onlyComputes(MethodInsnNode call, ClassLoader loader) {
    return onlyComputes(call, loader, 1);
  }

  private static boolean onlyComputes(MethodInsnNode call, ClassLoader loader, int depth) {
    if (!OF_NUMBERS.matcher(call.desc).matches()) {
      return false;
    }
    if (call.owner.startsWith("java/")) {
      return ARITHMETIC.matcher(call.owner + "." + call.name).matches();
    }
    if (call.getOpcode() != INVOKESTATIC || depth == MAX_DEPTH) {
      return false;
    }
    Map<String, Boolean> known = KNOWN.computeIfAbsent(loader, first -> new ConcurrentHashMap<>());
    String question = call.owner + "." + call.name + call.desc;
    Boolean answer = known.get(question);
    if (answer == null) {
      MethodNode method = fixedTarget(call, loader);
      answer =
          method != null
              && (method.access & ACC_SYNCHRONIZED) == 0
              && Arrays.stream(method.instructions.toArray())
                  .allMatch(
                      step ->
                          step instanceof MethodInsnNode inner
                              ? onlyComputes(inner, loader, depth + 1)
                              : step.getOpcode() <= RETURN);
      known.put(question, answer);
    }
    return answer;
  }

  private static boolean needsACell(Type type) {
    return Code.isReference(type) && NEEDS_A_CELL.matcher(type.getDescriptor()).matches();
  }

  private static boolean staysPrivate(
      MethodInsnNode call, int argument, ClassLoader loader, int depth) {
    if (depth == MAX_DEPTH || Treatment.of(call.owner) == Treatment.OPAQUE) {
      return false;
    }
    Map<String, Boolean> known = KNOWN.computeIfAbsent(loader, first -> new ConcurrentHashMap<>());
    String question = call.owner + "." + call.name + call.desc + argument;
    Boolean answer = known.get(question);
    if (answer == null) {
      MethodNode method = fixedTarget(call, loader);
      try {
        answer =
            method != null
                && !Body.mayChangeZone(method, loader)
                && Origins.staysPrivate(call.owner, method, argument, loader, depth + 1);
      } catch (AnalyzerException doesNotVerify) {
        answer = false;
      }
      known.put(question, answer);
    }
    return answer;
  }

  private static @Nullable MethodNode fixedTarget(MethodInsnNode call, ClassLoader loader) {
    byte[] file = Code.fileOf(call.owner, loader);
    if (file == null) {
      return null;
    }
    ClassNode type = Code.parse(file, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return type.methods.stream()
        .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
        .filter(
            method ->
                ((method.access & (ACC_STATIC | ACC_PRIVATE | ACC_FINAL))
                        | (type.access & ACC_FINAL))
                    != 0)
        .filter(method -> method.instructions.size() > 0)
        .findFirst()
        .orElse(null);
  }
}
