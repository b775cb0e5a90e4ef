package dev.pmesh.weaver.runtime;

/** Classes that load after the agent. JUnit would load those nested in a test before it. */
final class Samples {
  private Samples() {}

  static final class Late {
    static String word() {
      return "advised";
    }
  }

  static final class Changed {}
}
