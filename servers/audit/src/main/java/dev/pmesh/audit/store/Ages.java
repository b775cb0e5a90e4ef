package dev.pmesh.audit.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * For how long a warden has had each closed segment, counted in the time for which it has run. No
 * wall clock moves that. Whatever is lost of it, as in a crash, only makes segments look younger.
 */
final class Ages {
  private static final int MAGIC = 0x504d4141; // PMAA
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 16;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long SAVE_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Written in turn, so that a torn write leaves the one before. */
  private static final List<String> FILES = List.of("ages.0", "ages.1");

  private final Disk disk;

  /** By segment number: the running time by which it and all before it were closed. */
  private final NavigableMap<Long, Long> closedBy = new TreeMap<>();

  private long ranMillis;
  private long savedMillis;
  private int nextFile;
  private @Nullable Long lastNanos;

  Ages(Disk disk) {
    this.disk = disk;
  }

  /** Goes on from the newer of the files that are whole. */
  void recover(Set<String> files) throws IOException {
    for (String name : FILES) {
      ByteBuffer saved = files.contains(name) ? read(name) : null;
      long millis = saved == null ? 0 : saved.getLong();
      if (saved != null && millis > ranMillis) {
        ranMillis = millis;
        savedMillis = millis;
        nextFile = 1 - FILES.indexOf(name);
        closedBy.clear();
        while (saved.hasRemaining()) {
          closedBy.put(saved.getLong(), saved.getLong());
        }
      }
    }
  }

  private @Nullable ByteBuffer read(String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      ByteBuffer saved = Frames.payload(file.readIfSound(0, (int) file.size()));
      return saved != null && saved.getInt() == MAGIC && saved.getInt() == VERSION ? saved : null;
    }
  }

  /** The highest number that has an age, and so must not go to a new segment. */
  long lastNumber() {
    return closedBy.isEmpty() ? 0 : closedBy.lastKey();
  }

  long ranMillis() {
    return ranMillis;
  }

  /** Lets time pass, up to a reading of the monotonic clock. */
  void advance(long nowNanos) {
    if (lastNanos != null) {
      ranMillis +=
          TimeUnit.NANOSECONDS.toMillis(nowNanos) - TimeUnit.NANOSECONDS.toMillis(lastNanos);
    }
    lastNanos = nowNanos;
  }

  /** Notes that all segments up to this one are closed. Those of one hour share an entry. */
  void closed(long number) {
    if (number > lastNumber()) {
      long hour = (ranMillis / HOUR_MILLIS + 1) * HOUR_MILLIS;
      closedBy.remove(lastNumber(), hour);
      closedBy.put(number, hour);
    }
  }

  /** Whether the warden has run for so long since that segment took its last record. */
  boolean hasHeld(long number, Duration time) {
    Map.Entry<Long, Long> closed = closedBy.ceilingEntry(number);
    return closed != null && ranMillis - closed.getValue() >= time.toMillis();
  }

  void saveIfDue() throws IOException {
    if (ranMillis - savedMillis < SAVE_MILLIS || closedBy.isEmpty()) {
      return;
    }
    ByteBuffer payload = ByteBuffer.allocate(HEADER_BYTES + 2 * Long.BYTES * closedBy.size());
    payload.putInt(MAGIC).putInt(VERSION).putLong(ranMillis);
    closedBy.forEach((number, millis) -> payload.putLong(number).putLong(millis));
    try (Disk.File file = disk.open(FILES.get(nextFile))) {
      Frames.replace(file, payload.array());
      file.sync();
    }
    savedMillis = ranMillis;
    nextFile = 1 - nextFile;
  }

  /** Drops the ages of the segments before this one. */
  void forgetBefore(long number) {
    closedBy.headMap(Math.min(number, lastNumber())).clear();
  }
}
