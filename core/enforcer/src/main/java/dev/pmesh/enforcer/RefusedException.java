package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.carry.Refusals;

/** The transfer could not be checked, so it did not happen. Retry later. */
public final class RefusedException extends FlowException {
  private final Reason reason;

  public RefusedException(Reason reason) {
    // Only a missing zone is a bug whose place matters. The rest come in floods.
    super("refused: " + reason.text, reason == Reason.NO_ZONE);
    this.reason = reason;
    Refusals.tell(String.valueOf(getMessage()));
  }

  /** A refusal with a detail, which must hold no member's data. */
  public RefusedException(Reason reason, String detail) {
    super("refused: " + reason.text + ": " + detail, true);
    this.reason = reason;
    Refusals.tell(String.valueOf(getMessage()));
  }

  public Reason reason() {
    return reason;
  }

  /** Why a transfer was refused. */
  public enum Reason {
    NO_ZONE(
        "this code runs in no zone; start the work with Enforcer.enter, or hand it its request's"
            + " zone with Zone.wrap or Zones.executor. For a library's work, give the policy the source route:scheduled or route:listener"),
    NO_LEASE("the enforcer holds no lease on the policy"),
    NO_AUDIT("the audit cannot take a record"),
    STALE_POLICY("the label is newer than the policy held"),
    OVERLOAD("too many transfers are in flight"),
    NO_CONTROL("the control plane does not answer"),
    PEER("the peer could not check the transfer"),
    UNTRACEABLE("the flow cannot be traced"),
    IN_DOUBT("the database crashed, and nothing proves that it lost no commit"),
    CONTENDED("a statement timed out or met another transaction, and that error is blocked");

    private final String text;

    Reason(String text) {
      this.text = text;
    }
  }
}
