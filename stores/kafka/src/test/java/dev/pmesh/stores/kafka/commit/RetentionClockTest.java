package dev.pmesh.stores.kafka.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.kafka.RetentionClock;
import dev.pmesh.stores.kafka.RetentionClock.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own retention of seven days, under a wall clock that jumps. */
class RetentionClockTest implements Time {
  private long wallMillis;
  private long nanos;

  @Test
  void aWallClockThatIsFarAheadDeletesNothingAtAStartOrLater(@TempDir Path dir) throws IOException {
    Path logs = Files.createDirectory(dir.resolve("logs"));
    try (GroupCommit commit = GroupCommit.start(logs)) {
      RetentionClock.start(logs, this).learn(List::of, this);
      Replica replica = Replica.open(logs.resolve("topic-0"), this);
      replica.append("value");
      assertThat(replica.acknowledge()).isOne();

      wallMillis = Duration.ofDays(400).toMillis();
      nanos += Duration.ofDays(1).toNanos();
      assertThat(replica.outlastsRetention()).isTrue();
      RetentionClock.start(logs, this);
      assertThat(replica.outlastsRetention()).isTrue();

      wallMillis = Duration.ofDays(1).toMillis();
      sleep(Duration.ofDays(5).toMillis());
      assertThat(replica.outlastsRetention()).isTrue();
      sleep(Duration.ofDays(2).toMillis());
      assertThat(replica.outlastsRetention()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewDiskGoesByItsPeersAndNotByItsOwnClock(boolean kept, @TempDir Path dir)
      throws IOException {
    Path logs = Files.createDirectory(dir.resolve("logs"));
    try (GroupCommit commit = GroupCommit.start(logs)) {
      Replica replica = Replica.open(logs.resolve("topic-0"), this);
      replica.append("value");
      assertThat(replica.acknowledge()).isOne();

      wallMillis = Duration.ofDays(8).toMillis();
      RetentionClock clock = RetentionClock.start(logs, this);
      clock.learn(() -> List.of(Optional.empty(), Optional.empty()), this);
      assertThat(replica.outlastsRetention()).as("while no peer answers").isTrue();
      clock.learn(() -> List.of(Optional.empty(), Optional.of(new Reading(0, kept))), this);
      sleep(Duration.ofDays(3).toMillis());
      assertThat(replica.outlastsRetention()).isTrue();
      sleep(Duration.ofDays(5).toMillis());
      assertThat(replica.outlastsRetention()).isFalse();
    }
  }

  @Test
  void aJumpOfTheWallClockDoesNotMakeARetryANewRecord(@TempDir Path dir) throws IOException {
    Path logs = Files.createDirectory(dir.resolve("logs"));
    try (GroupCommit commit = GroupCommit.start(logs)) {
      RetentionClock.start(logs, this).learn(List::of, this);
      Replica replica = Replica.open(logs.resolve("topic-0"), this);
      replica.appendOnce("value");

      wallMillis = Duration.ofDays(400).toMillis();
      replica.expireProducers(wallMillis);
      replica.appendOnce("value");
      assertThat(replica.values()).hasSize(1);

      sleep(Duration.ofDays(1).toMillis());
      replica.expireProducers(wallMillis);
      replica.appendOnce("value");
      assertThat(replica.values()).as("once the producer has really been idle").hasSize(2);
    }
  }

  @Test
  void aTimeThatCannotBeSavedCostsARecoveryNoRecord(@TempDir Path dir) throws IOException {
    Path logs = Files.createDirectory(dir.resolve("logs"));
    try (GroupCommit commit = GroupCommit.start(logs)) {
      RetentionClock.start(logs, this).learn(List::of, this);
      Replica replica = Replica.open(logs.resolve("topic-0"), this);
      replica.append("first");
      replica.log().roll();
      replica.append("second");
      replica.log().close();

      Path obstacle = Files.createDirectory(logs.resolve("retention-clock.tmp"));
      sleep(Duration.ofMinutes(2).toMillis());
      assertThat(Replica.open(logs.resolve("topic-0"), this).values()).hasSize(2);

      Files.delete(obstacle);
      sleep(Duration.ofMinutes(2).toMillis());
      assertThat(RetentionClock.read(this))
          .isEqualTo(RetentionClock.readingIn(logs, this).millis())
          .isEqualTo(wallMillis);
    }
  }

  @Test
  void aStoredTimeOfFormatOneIsRead(@TempDir Path logs) throws IOException {
    Files.writeString(logs.resolve("retention-clock"), "1799425200000\n");
    wallMillis = 1_900_000_000_000L;
    RetentionClock.start(logs, this);
    assertThat(RetentionClock.read(this)).isEqualTo(1_799_425_200_000L);
  }

  @Override
  public long milliseconds() {
    return wallMillis;
  }

  @Override
  public long nanoseconds() {
    return nanos;
  }

  @Override
  public void sleep(long millis) {
    wallMillis += millis;
    nanos += Duration.ofMillis(millis).toNanos();
  }
}
