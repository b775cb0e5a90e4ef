package dev.pmesh.local.kafka;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The time of day by which Kafka deletes old records. It follows the wall clock at no more than
 * twice the speed of the monotonic one, also across restarts. So a clock that is a year ahead for a
 * minute costs a minute of retention, and not all records.
 */
public final class RetentionClock {
  private static final int FASTEST = 2;
  private static final long SAVE_MILLIS = Duration.ofMinutes(1).toMillis();

  private static volatile @Nullable RetentionClock running;

  private final Path file;
  private long millis;
  private long savedMillis;
  private long steadyMillis;

  private RetentionClock(Path file, Time time) throws IOException {
    this.file = file;
    Long saved = Files.exists(file) ? Longs.tryParse(Files.readString(file).strip()) : null;
    millis = saved == null ? time.milliseconds() : saved;
    steadyMillis = time.hiResClockMs();
    save();
  }

  /** Goes on from where it stood in this folder. */
  public static void start(Path logs, Time time) throws IOException {
    running = new RetentionClock(logs.resolve("retention-clock"), time);
  }

  /** Kafka's retention calls this in place of the wall clock. */
  public static long read(Time time) throws IOException {
    RetentionClock clock = running;
    return clock == null ? time.milliseconds() : clock.follow(time);
  }

  private synchronized long follow(Time time) throws IOException {
    long wall = time.milliseconds();
    long steady = time.hiResClockMs();
    millis = Math.max(millis, Math.min(wall, millis + FASTEST * (steady - steadyMillis)));
    steadyMillis = steady;
    if (millis - savedMillis >= SAVE_MILLIS) {
      save();
    }
    return Math.min(wall, millis);
  }

  private void save() throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(draft, millis + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Utils.atomicMoveWithFallback(draft, file);
    savedMillis = millis;
  }
}
