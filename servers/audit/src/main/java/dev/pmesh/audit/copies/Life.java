package dev.pmesh.audit.copies;

import dev.pmesh.protocol.audit.wire.Afterlife;
import dev.pmesh.protocol.audit.wire.Reporter;

/**
 * The life of one enforcer's process, as far as its reports tell.
 *
 * @param firstVersion the first policy that it held, or zero if that is not known
 * @param heardMillis the end of its last report
 */
public record Life(
    String service, long firstVersion, long beganMillis, long heardMillis, State state) {

  /** What it did when the roots called the roll. */
  public enum State {
    /** It answered, or it has closed its enforcer and not yet reported its own end. */
    RUNNING,
    /** It stopped in order. */
    STOPPED,
    /** It is dead, frozen or cut off, and nothing tells which. */
    SILENT
  }

  /** That of an enforcer which signed in at the registry, and has never reported. */
  static Life unheard(String service) {
    return new Life(service, 0, 0, 0, State.SILENT);
  }

  static Life of(Reporter reporter, long rollCall) {
    return new Life(
        reporter.getService(),
        reporter.getFirstVersion(),
        reporter.getSawFirst() ? reporter.getSpans(0) : 0,
        reporter.getSpans(reporter.getSpansCount() - 1),
        state(reporter, rollCall));
  }

  private static State state(Reporter reporter, long rollCall) {
    if (reporter.getSawLast() || reporter.getAfterlife() == Afterlife.AFTERLIFE_OVER) {
      return reporter.getAfterlife() == Afterlife.AFTERLIFE_BEGUN ? State.RUNNING : State.STOPPED;
    }
    return reporter.getRollCall() >= rollCall ? State.RUNNING : State.SILENT;
  }
}
