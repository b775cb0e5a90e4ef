package dev.pmesh.tidewell.workload;

/** A workload file or an option that cannot be run. The message names the place and the cause. */
public final class WorkloadException extends RuntimeException {
  public WorkloadException(String message) {
    super(message);
  }
}
