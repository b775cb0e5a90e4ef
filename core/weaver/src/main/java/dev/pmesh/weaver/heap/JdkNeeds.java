package dev.pmesh.weaver.heap;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * What {@link JdkWeaver} must have found. It knows methods by names and shapes that any JDK may
 * change, and a method that it misses would drop labels in silence.
 */
final class JdkNeeds {
  private static final String LINKER = "jdk/internal/foreign/abi/AbstractLinker";

  /** The methods that must have a barrier, where that depends on more than the JDK's API. */
  private static final Map<String, List<String>> METHODS =
      Map.ofEntries(
          Map.entry("java/lang/reflect/Constructor", List.of("newInstanceWithCaller")),
          Map.entry(LINKER, List.of("downcallHandle")),
          Map.entry("java/io/ObjectOutputStream", List.of("writeObject0")),
          Map.entry("jdk/internal/reflect/Reflection", List.of("filterFields", "filterMethods")),
          Map.entry("java/util/Arrays", List.of("deepToString")),
          Map.entry("java/lang/AbstractStringBuilder", List.of("length")),
          Map.entry("java/util/HashMap", List.of("putVal", "removeNode")),
          Map.entry("java/util/HashMap$Node", List.of("getValue")),
          Map.entry("java/util/HashMap$KeySet", List.of("iterator")),
          Map.entry("java/util/HashMap$Values", List.of("iterator")),
          Map.entry("java/util/HashMap$EntrySet", List.of("iterator")),
          Map.entry("java/util/LinkedList", List.of("unlink")),
          Map.entry("java/util/TreeMap", List.of("deleteEntry")),
          Map.entry("java/util/TreeMap$Entry", List.of("getValue")),
          Map.entry("java/util/Hashtable$Entry", List.of("getValue")),
          Map.entry("java/util/WeakHashMap$Entry", List.of("getValue")),
          Map.entry("java/util/concurrent/ConcurrentHashMap", List.of("putVal", "replaceNode")));

  private static final Set<String> WOVEN = ConcurrentHashMap.newKeySet();

  private JdkNeeds() {}

  /** The class has barriers in these methods. Throws if that is not enough. */
  static void found(String type, Set<String> methods) {
    for (String needed : METHODS.getOrDefault(type, List.of())) {
      if (!methods.contains(needed)) {
        throw new IllegalStateException(type + " has no method " + needed + " of the known shape");
      }
    }
    WOVEN.add(type);
  }

  /** The JVM has not taken the woven class. */
  static void lost(String className) {
    WOVEN.remove(className.replace('.', '/'));
  }

  /** Throws unless each class that needs barriers has them. */
  static void requireAll() {
    Stream<String> containers =
        HeapBarriers.IN_CONTAINERS
            ? Stream.concat(JdkWeaver.containers(), METHODS.keySet().stream())
            : Stream.of();
    List<String> missing =
        Stream.concat(JdkWeaver.TOOLS.keySet().stream(), containers)
            .filter(type -> !type.equals(LINKER) || Runtime.version().feature() >= 19)
            .filter(type -> !WOVEN.contains(type))
            .map(type -> type.replace('/', '.'))
            .distinct()
            .sorted()
            .toList();
    if (!missing.isEmpty()) {
      throw new IllegalStateException(
          "the heap's barriers do not fit " + missing + " of JDK " + Runtime.version());
    }
  }
}
