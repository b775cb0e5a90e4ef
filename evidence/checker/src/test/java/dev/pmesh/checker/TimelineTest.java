package dev.pmesh.checker;

import static dev.pmesh.checker.Fixtures.CLICKS;
import static dev.pmesh.checker.Fixtures.RELIGION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.checker.Timeline.Standing;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static Change change(Change.Op op, String category, long sentAt, long acknowledgedAt) {
    return new Change(op, List.of(List.of(category, "ads")), "", sentAt, acknowledgedAt);
  }

  @Test
  void skewWidensTheSpanInWhichEitherAnswerIsRight() {
    var timeline = new Timeline(Fixtures.RULES, Fixtures.CHANGES, Duration.ofNanos(100_000));
    assertThat(Stream.of(899, 900, 2_100, 2_101).map(at -> timeline.flow(CLICKS, "ads", at, at)))
        .containsExactly(Standing.ALLOWED, Standing.EITHER, Standing.EITHER, Standing.FENCED);
  }

  @Test
  void aLooseningCountsFromWhenItWasSent() {
    var loosening = change(Change.Op.LOOSEN, "religion", 100, 200);
    var timeline = new Timeline(Fixtures.RULES, List.of(loosening), Duration.ZERO);
    assertThat(Stream.of(99, 150, 201).map(at -> timeline.flow(RELIGION, "ads", at, at)))
        .containsExactly(Standing.FORBIDDEN, Standing.EITHER, Standing.ALLOWED);
  }

  @Test
  void anUnansweredTighteningIsFencedByTheNextAcknowledgement() {
    var changes =
        List.of(
            change(Change.Op.TIGHTEN, "clicks", 100, Change.NEVER),
            change(Change.Op.TIGHTEN, "gps.home", 500, 600));
    var timeline = new Timeline(Fixtures.RULES, changes, Duration.ZERO);
    assertThat(Stream.of(400, 601).map(at -> timeline.flow(CLICKS, "ads", at, at)))
        .containsExactly(Standing.EITHER, Standing.FENCED);
  }
}
