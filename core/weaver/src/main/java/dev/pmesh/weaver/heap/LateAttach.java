package dev.pmesh.weaver.heap;

import dev.pmesh.weaver.authors.Treatment;
import java.lang.StackWalker.StackFrame;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The methods that were starting an enforcer as the agent attached. They run on with no barriers.
 */
final class LateAttach {
  private static volatile Set<String> running = Set.of();

  private LateAttach() {}

  static void noteTheStack() {
    running =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .filter(frame -> Treatment.of(frame.getClassName()) == Treatment.WOVEN)
                        .map(LateAttach::name)
                        .collect(Collectors.toUnmodifiableSet()));
  }

  /** Whether one of them called the method that is now in a barrier. */
  static boolean isTheCaller() {
    return !running.isEmpty()
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .dropWhile(frame -> !frame.getClassName().endsWith(Linkage.NAME))
                        .skip(2)
                        .limit(1)
                        .map(LateAttach::name)
                        .anyMatch(running::contains));
  }

  private static String name(StackFrame frame) {
    return frame.getClassName() + "." + frame.getMethodName();
  }
}
