package dev.pmesh.enforcer.internal.audit;

/** A record could not be confirmed on two disks. It may still be on some. */
public final class AuditUnavailableException extends RuntimeException {
  AuditUnavailableException(String message) {
    // An outage can fail a million appends a second, and the stack would say nothing.
    super(message, null, false, false);
  }
}
