package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.CHECKCAST;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Has the JDK's concurrent containers read their stamp for each item that they show. */
final class WalkWeaver {
  /** Other threads may store in these while one walks them. */
  static final Set<String> TYPES =
      Stream.of(
              "Vector",
              "concurrent/CopyOnWriteArrayList",
              "concurrent/ConcurrentHashMap",
              "concurrent/ConcurrentHashMap$KeySetView",
              "concurrent/ConcurrentHashMap$ValuesView",
              "concurrent/ConcurrentHashMap$EntrySetView",
              "concurrent/ConcurrentSkipListSet",
              "concurrent/ConcurrentSkipListMap",
              "concurrent/ConcurrentSkipListMap$KeySet",
              "concurrent/ConcurrentSkipListMap$Values",
              "concurrent/ConcurrentSkipListMap$EntrySet",
              "concurrent/ConcurrentSkipListMap$SubMap$SubMapKeyIterator",
              "concurrent/ConcurrentSkipListMap$SubMap$SubMapValueIterator",
              "concurrent/ConcurrentSkipListMap$SubMap$SubMapEntryIterator")
          .map("java/util/"::concat)
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern SHOWS_ITEMS =
      Pattern.compile("(forEach|search|reduce).*|removeIf|replaceAll");

  private WalkWeaver() {}

  static void weave(MethodNode method) {
    if ((method.access & (ACC_PUBLIC | ACC_STATIC | ACC_ABSTRACT | ACC_BRIDGE)) != ACC_PUBLIC) {
      return;
    }
    if (method.name.equals("spliterator")) {
      JdkWeaver.atReturns(method, () -> Code.of(Code.load(0), Code.hook("walk")));
    } else if (method.name.equals("next")) {
      JdkWeaver.atReturns(method, () -> Code.of(Code.load(0), Code.hook("readWrapperInJdk")));
    } else if (SHOWS_ITEMS.matcher(method.name).matches()) {
      wrapTheFirstFunction(method);
    }
  }

  private static void wrapTheFirstFunction(MethodNode method) {
    int slot = 1;
    for (Type type : Type.getArgumentTypes(method.desc)) {
      String name = type.getInternalName();
      if (name.startsWith("java/util/function/")) {
        method.instructions.insert(
            Code.of(
                Code.load(slot),
                Code.load(0),
                Code.hook(name.contains("Bi") ? "pairWalker" : "walker"),
                new TypeInsnNode(CHECKCAST, name),
                Code.store(slot)));
        return;
      }
      slot += type.getSize();
    }
  }
}
