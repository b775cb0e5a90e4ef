package dev.pmesh.agent;

import java.lang.instrument.Instrumentation;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the JVM's instrumentation until an enforcer starts. */
public final class Agent {
  private static volatile @Nullable Instrumentation instrumentation;

  private Agent() {}

  /** Called by the JVM. */
  public static void premain(@Nullable String options, Instrumentation given)
      throws ReflectiveOperationException {
    instrumentation = given;
    SpareFields.add(given);
    weaveTheHeap(given);
  }

  /** If the mesh is in nested jars, the first enforcer weaves the classes that it finds loaded. */
  private static void weaveTheHeap(Instrumentation given) throws ReflectiveOperationException {
    Class<?> barriers =
        Class.forName(Agent.class.getModule(), "dev.pmesh.weaver.heap.HeapBarriers");
    if (barriers != null) {
      barriers.getMethod("weave", Instrumentation.class).invoke(null, given);
    }
  }

  /** Present if the JVM was started with this jar as {@code -javaagent}. */
  public static Optional<Instrumentation> instrumentation() {
    return Optional.ofNullable(instrumentation);
  }
}
