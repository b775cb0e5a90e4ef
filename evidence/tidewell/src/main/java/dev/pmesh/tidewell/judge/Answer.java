package dev.pmesh.tidewell.judge;

/**
 * What came of one policy change of the timeline. Times are those of the run's clock.
 *
 * @param bad whether the change is one that must be rejected
 * @param committedAt when the roots had compiled and committed it, so that only the fence was left
 */
public record Answer(
    String change, boolean bad, Result result, long sentAt, long committedAt, long answeredAt) {
  /** The kinds of answer. */
  public enum Result {
    ACKNOWLEDGED,
    REJECTED,
    /** None came in time, so the change may or may not be in force. */
    NONE
  }

  public double millis() {
    return (answeredAt - sentAt) / 1e3;
  }

  public boolean asExpected() {
    return result == (bad ? Result.REJECTED : Result.ACKNOWLEDGED);
  }
}
