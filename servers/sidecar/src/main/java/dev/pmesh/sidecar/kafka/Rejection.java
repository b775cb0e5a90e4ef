package dev.pmesh.sidecar.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import org.apache.kafka.common.protocol.Errors;

/** Why one record is not stored, which says nothing of the others in its batch. */
record Rejection(Errors error, String message) {
  /**
   * @throws FlowException if that is a refusal, which holds for the whole request
   */
  static Rejection of(FlowException outcome) {
    if (!(outcome instanceof BlockedException)) {
      throw outcome;
    }
    return new Rejection(Errors.POLICY_VIOLATION, String.valueOf(outcome.getMessage()));
  }
}
