package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Reserve;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Rule 8: an enforcer's reserve, on which it goes on when no warden grants. Its public methods may
 * be called from any thread.
 */
public final class HeldReserve {
  /**
   * A reserve is drawn on in slices, so no transfer has a later deadline than this. That bounds
   * what can still take effect after its holder has died.
   */
  public static final long SLICE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int RENEWALS = 10;

  /** A gap between grants of this length is no outage yet. */
  private static final long LATE_RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Cover(long expiry, long follows, long serial) {}

  private final LongSupplier clock;
  private final AtomicLong follows = new AtomicLong();
  private final HeldPanel panel = new HeldPanel();
  private volatile @Nullable Cover cover;
  private volatile long announcedAt;
  private volatile boolean drawnOn;
  private long grantedUntil;
  private Directory directory = Directory.getDefaultInstance();

  HeldReserve(LongSupplier clock) {
    this.clock = clock;
  }

  /** Keys may share a bit, which costs an announcer a needless wait at worst. */
  public static long bit(String key) {
    return 1L << Math.floorMod(key.hashCode(), Long.SIZE);
  }

  /** Has later reserves cover this holder's copy of a registry key. */
  public void follow(String key) {
    follows.accumulateAndGet(bit(key), (all, one) -> all | one);
  }

  /** Whether an announcer of any change after that time is still waiting for this holder. */
  public boolean covers(String key, long sinceNanos) {
    Cover held = cover;
    return held != null
        && (held.follows & bit(key)) != 0
        && sinceNanos - announcedAt > 0
        && held.expiry - clock.getAsLong() > 0;
  }

  /** Whether it is all that the holder has, so that calls to the roots would be in vain. */
  public boolean isDrawnOn() {
    return drawnOn;
  }

  /** How long the policy may be used from now, given what is left of wardens' grants. */
  long stretch(long grantedNanos, long now) {
    long slice = Math.min(remaining(now), panel.slice(now));
    if (grantedNanos > 0 || slice == 0) {
      grantedUntil = now + grantedNanos;
    }
    drawnOn = now - grantedUntil > LATE_RENEWAL_NANOS;
    return Math.max(grantedNanos, slice);
  }

  boolean hasPanel() {
    return panel.current().getSignersCount() > 0;
  }

  long follows() {
    return follows.get();
  }

  HeldPanel panel() {
    return panel;
  }

  long remaining(long now) {
    Cover held = cover;
    return held == null ? 0 : Math.max(0, held.expiry - now);
  }

  boolean isDue(long now) {
    Cover held = cover;
    long whole = TimeUnit.MILLISECONDS.toNanos(directory.getReserveMillis());
    return held == null
        || held.follows != follows()
        || held.serial != panel.serial()
        || remaining(now) < whole - whole / RENEWALS;
  }

  void add(Reserve reserve) {
    Cover held = cover;
    long expiry = reserve.getSentNanos() + Drift.shorten(reserve.getDurationNanos());
    if (reserve.getRestored() == directory.getRestored()
        && (held == null || expiry - held.expiry > 0)
        && panel.accept(reserve.getPanel(), clock.getAsLong())) {
      if (remaining(clock.getAsLong()) == 0) {
        // The roots may have dropped this holder, and with it the word that its panel is renounced.
        panel.renumber();
      }
      cover = new Cover(expiry, reserve.getFollows(), reserve.getSerial());
    }
  }

  /** Whether the roots wait to be told that this has been heard. */
  boolean hear(Directory newer) {
    boolean restored = newer.getRestored() != directory.getRestored();
    boolean announced = newer.getAnnouncement() != directory.getAnnouncement();
    if (restored) {
      forfeit();
    }
    if (newer.getReserveMillis() > 0
        && (restored || announced || directory.getReserveMillis() == 0)) {
      announcedAt = clock.getAsLong();
    }
    directory = newer;
    return announced;
  }

  void forfeit() {
    cover = null;
  }
}
