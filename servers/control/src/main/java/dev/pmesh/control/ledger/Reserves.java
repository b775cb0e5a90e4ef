package dev.pmesh.control.ledger;

import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.ReserveEntry;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Tick;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Rule 8: the enforcers that hold a reserve. Unlike a grantor's book, this outlives every control
 * node, so a fence waits for a reserve only if its very holder is silent.
 */
final class Reserves {
  /** Stands for all holders whose entries may be among lost commits. No real one has this name. */
  private static final long FORGOTTEN = 0;

  private static final long DEPARTED = Long.MAX_VALUE;

  /** The first tick after an entry may have been timed before it, and the second starts there. */
  private static final int EARLY_TICKS = 2;

  private final Map<Long, ReserveEntry.Builder> entries = new LinkedHashMap<>();
  private long clockNanos;
  private long clear;

  Reserves(RootState state) {
    state.getReservesList().forEach(entry -> entries.put(entry.getHolder(), entry.toBuilder()));
    clockNanos = state.getReserveClockNanos();
  }

  /** The entry for roots that went back in time. */
  static ReserveEntry.Builder forgotten(long millis) {
    return lasting(ReserveEntry.newBuilder().setHolder(FORGOTTEN), millis)
        .setName("enforcers from before the restore")
        .setFollows(-1);
  }

  void assumeForgotten(long millis) {
    entries.put(FORGOTTEN, forgotten(millis));
    clear = 0;
  }

  /**
   * Only a holder that is up to date is renewed, or one on record that has just got further, so
   * that none can keep a fence waiting. Editions may follow each other faster than reports arrive.
   */
  Receipt file(Filing filing, long version, Directory directory) {
    long millis = directory.getReserveMillis();
    for (long holder : filing.getDepartedList()) {
      // It stays listed, or a request that was held up would bring it back.
      var gone = ReserveEntry.newBuilder().setHolder(holder).setFloor(DEPARTED).setHeard(DEPARTED);
      if (holder != FORGOTTEN) {
        entries.put(holder, lasting(gone, millis));
      }
    }
    Receipt.Builder receipt = Receipt.newBuilder();
    for (Filing.Report report : filing.getReportsList()) {
      ReserveEntry.Builder entry = entries.get(report.getHolder());
      boolean catchingUp =
          entry != null && entry.getFloor() < report.getDrained() && report.getDrained() < version;
      if (report.hasName()
          && (report.getDrained() == version || catchingUp)
          && report.getHeard() == directory.getAnnouncement()) {
        if (catchingUp) {
          receipt.addCatchingUp(report.getHolder());
        }
        entry = entry == null ? ReserveEntry.newBuilder().setHolder(report.getHolder()) : entry;
        entry.setName(report.getName()).setFollows(entry.getFollows() | report.getFollows());
        if (!report.getFormats().isEmpty()) {
          // A warden of an earlier build passes none on, and a process never changes its build.
          entry.setFormats(report.getFormats());
        }
        entries.put(report.getHolder(), lasting(entry, millis));
      }
      if (entry != null && report.getHolder() != FORGOTTEN) {
        entry.setFloor(Math.max(entry.getFloor(), report.getDrained()));
        entry.setHeard(Math.max(entry.getHeard(), report.getHeard()));
      }
    }
    return receipt
        .setVersion(version)
        .setAnnouncement(directory.getAnnouncement())
        .setDurationNanos(TimeUnit.MILLISECONDS.toNanos(millis))
        .setRestored(directory.getRestored())
        .build();
  }

  void age(Tick tick) {
    if (tick.getFromNanos() != clockNanos) {
      return;
    }
    long passed = tick.getToNanos() - clockNanos;
    clockNanos = tick.getToNanos();
    for (ReserveEntry.Builder entry : entries.values()) {
      if (entry.getEarlyTicks() > 0) {
        entry.setEarlyTicks(entry.getEarlyTicks() - 1);
      } else {
        entry.setLeftNanos(entry.getLeftNanos() - passed);
      }
    }
    entries.values().removeIf(entry -> entry.getLeftNanos() <= 0);
  }

  long clockNanos() {
    return clockNanos;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The newest version, up to the current one, that all holders have drained. */
  long clear(long version) {
    if (clear != version) {
      clear = entries.values().stream().mapToLong(e -> e.getFloor()).reduce(version, Math::min);
    }
    return clear;
  }

  /** The newest announcement, up to the last one, that all followers of these keys have heard. */
  long heard(long follows, long last) {
    return entries.values().stream()
        .filter(entry -> (entry.getFollows() & follows) != 0)
        .mapToLong(entry -> entry.getHeard())
        .reduce(last, Math::min);
  }

  List<LeaseInfo> below(long version) {
    return entries.values().stream()
        .filter(entry -> entry.getFloor() < version)
        .map(
            entry ->
                LeaseInfo.newBuilder()
                    .setHolder(entry.getName())
                    .setIncarnation(entry.getHolder())
                    .setFloor(entry.getFloor())
                    .setExpiresInMillis(TimeUnit.NANOSECONDS.toMillis(entry.getLeftNanos()))
                    .setReserve(true)
                    .build())
        .toList();
  }

  /** The names and builds of all who may still act on a reserve. */
  List<Reader> readers() {
    return entries.values().stream()
        .filter(entry -> entry.getFloor() != DEPARTED)
        .map(e -> Reader.newBuilder().setName(e.getName()).setFormats(e.getFormats()).build())
        .distinct()
        .toList();
  }

  void save(RootState.Builder state) {
    entries.values().forEach(state::addReserves);
    state.setReserveClockNanos(clockNanos);
  }

  private static ReserveEntry.Builder lasting(ReserveEntry.Builder entry, long millis) {
    long nanos = Math.max(entry.getLeftNanos(), TimeUnit.MILLISECONDS.toNanos(millis));
    return entry.setLeftNanos(nanos).setEarlyTicks(EARLY_TICKS);
  }
}
