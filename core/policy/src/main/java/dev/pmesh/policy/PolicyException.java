package dev.pmesh.policy;

/** A policy is not valid, or cannot follow the current version. */
public final class PolicyException extends IllegalArgumentException {
  private final int line;
  private final String problem;

  PolicyException(int line, String problem) {
    super(line > 0 ? "line " + line + ": " + problem : problem);
    this.line = line;
    this.problem = problem;
  }

  /** The line in the policy's text, from 1, or 0 if the problem has none. */
  public int line() {
    return line;
  }

  /** The cause, without the line. */
  public String problem() {
    return problem;
  }
}
