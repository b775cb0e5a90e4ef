package dev.pmesh.tidewell.wire;

/** How a step ended, from best to worst. */
public enum Outcome {
  OK,
  /** The work was done, and then the error that the workload asks for returned. */
  PLANNED_ERROR,
  /** A refusal, a timeout or any other failure. */
  FAILED,
  BLOCKED;

  public Outcome worse(Outcome other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
