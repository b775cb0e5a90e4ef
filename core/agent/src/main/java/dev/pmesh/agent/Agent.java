package dev.pmesh.agent;

import java.lang.instrument.Instrumentation;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the JVM's instrumentation until an enforcer starts. */
public final class Agent {
  private static volatile @Nullable Instrumentation instrumentation;

  private Agent() {}

  /** Called by the JVM. */
  public static void premain(@Nullable String options, Instrumentation given) {
    instrumentation = given;
    SpareFields.add(given);
  }

  /** Present if the JVM was started with this jar as {@code -javaagent}. */
  public static Optional<Instrumentation> instrumentation() {
    return Optional.ofNullable(instrumentation);
  }
}
