package dev.pmesh.stores.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day by which Kafka deletes old records. It follows the wall clock at no more than
 * twice the speed of the monotonic one, also across restarts. So a clock that is a year ahead for a
 * minute costs a minute of retention, and not all records. A node that has no such time yet takes
 * it from its peers.
 */
public final class RetentionClock {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionClock.class);
  private static final String FILE = "retention-clock";
  private static final int FASTEST = 2;
  private static final long SAVE_MILLIS = Duration.ofMinutes(1).toMillis();

  private static volatile @Nullable RetentionClock running;

  private final Path logs;
  private volatile boolean known;
  private long millis;
  private long savedMillis;
  private long steadyMillis;

  /**
   * What a node tells its peers.
   *
   * @param kept false if it has only its wall clock
   */
  public record Reading(long millis, boolean kept) {}

  private RetentionClock(Path logs) {
    this.logs = logs;
  }

  public static Reading readingIn(Path logs, Time time) throws IOException {
    Path file = logs.resolve(FILE);
    Long saved =
        Files.exists(file) ? Longs.tryParse(Files.readString(file, ISO_8859_1).strip()) : null;
    return saved == null ? new Reading(time.milliseconds(), false) : new Reading(saved, true);
  }

  /** Goes on from where it stood in this folder. With no such time, nothing expires yet. */
  @CanIgnoreReturnValue
  public static RetentionClock start(Path logs, Time time) throws IOException {
    RetentionClock clock = new RetentionClock(logs);
    Reading own = readingIn(logs, time);
    if (own.kept) {
      clock.set(own.millis, time);
    }
    running = clock;
    return clock;
  }

  /**
   * If it has no time yet, takes the latest that a peer has kept. Only where none has do wall
   * clocks count, and then the earliest.
   *
   * @param peers asks each of them, and gives nothing for one that does not answer
   */
  public void learn(Supplier<List<Optional<Reading>>> peers, Time time) throws IOException {
    if (known) {
      return;
    }
    List<Optional<Reading>> asked = peers.get();
    List<Reading> heard = asked.stream().flatMap(Optional::stream).toList();
    if (asked.isEmpty() || !heard.isEmpty()) {
      long wall = heard.stream().mapToLong(Reading::millis).reduce(time.milliseconds(), Math::min);
      set(heard.stream().filter(Reading::kept).mapToLong(Reading::millis).max().orElse(wall), time);
    }
  }

  private synchronized void set(long start, Time time) throws IOException {
    millis = start;
    steadyMillis = time.hiResClockMs();
    save();
    known = true;
  }

  /** Kafka's retention calls this in place of the wall clock. */
  public static long read(Time time) {
    RetentionClock clock = running;
    return clock == null ? time.milliseconds() : clock.follow(time);
  }

  private synchronized long follow(Time time) {
    if (!known) {
      return 0;
    }
    long wall = time.milliseconds();
    long steady = time.hiResClockMs();
    millis = Math.max(millis, Math.min(wall, millis + FASTEST * (steady - steadyMillis)));
    steadyMillis = steady;
    if (millis - savedMillis >= SAVE_MILLIS) {
      try {
        save();
      } catch (IOException e) {
        // The caller may be recovering a log. An older time on disk only keeps records longer.
        LOG.warn("Could not save the time of retention, trying again in a minute", e);
        savedMillis = millis;
      }
    }
    return Math.min(wall, millis);
  }

  private void save() throws IOException {
    Path draft = logs.resolve(FILE + ".tmp");
    Files.writeString(draft, millis + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Utils.atomicMoveWithFallback(draft, logs.resolve(FILE));
    savedMillis = millis;
  }
}
