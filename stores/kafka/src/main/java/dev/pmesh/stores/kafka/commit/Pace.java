package dev.pmesh.stores.kafka.commit;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Ints;
import dev.pmesh.stores.Jvm;
import org.jspecify.annotations.Nullable;

/**
 * Has a busy broker copy and sync once a beat, since a round costs about the same however little it
 * carries. The beats are the wall clock's, so that all of a broker's fetches come back together and
 * share a sync. A wrong clock only costs that sharing.
 */
public final class Pace {
  /**
   * Milliseconds. It sets the beat and keeps it at any load, so that two clusters batch alike
   * though one's clients are slower. That costs a quiet broker time, so it is only for such
   * measurements. See journal/emits.md.
   */
  public static final String FIXED = Jvm.BROKER_PACE;

  private static final int BEAT_MILLIS = 4;
  private static final int WINDOW_MILLIS = 100;
  private static final int BUSY_APPENDS_A_WINDOW = 100;

  /** So much is worth a round by itself, as in a bulk load or for a follower that catches up. */
  private static final int ENOUGH_BYTES = 48 << 10;

  private static final int ENOUGH_BYTES_IF_FIXED = 256 << 10;

  final boolean fixed;
  private final int beatMillis;
  private long window;
  private int appends;
  private volatile long lastBusyWindow = Long.MIN_VALUE;

  Pace(@Nullable String fixedMillis) {
    Integer millis =
        fixedMillis == null ? Integer.valueOf(BEAT_MILLIS) : Ints.tryParse(fixedMillis);
    Preconditions.checkArgument(
        millis != null && millis >= 1 && millis <= 100, "%s must be in 1..100 milliseconds", FIXED);
    this.beatMillis = millis;
    this.fixed = fixedMillis != null;
  }

  /** For one thread. */
  void appended(int count, long nowMillis) {
    long now = nowMillis / WINDOW_MILLIS;
    appends = count + (now == window ? appends : 0);
    window = now;
    if (appends >= BUSY_APPENDS_A_WINDOW) {
      lastBusyWindow = now;
    }
  }

  /** Zero if the broker is quiet. */
  int millisToNextBeat(long nowMillis) {
    long now = nowMillis / WINDOW_MILLIS;
    long busy = lastBusyWindow;
    return fixed || busy == now || busy == now - 1
        ? beatMillis - Math.floorMod(nowMillis, beatMillis)
        : 0;
  }

  /**
   * How long a fetch is to be held, if the last was due at that time. One that has missed its beat,
   * as across a network, is late already.
   */
  int millisToHold(long lastDueMillis, long nowMillis) {
    boolean missed = nowMillis / beatMillis > lastDueMillis / beatMillis;
    return missed && !fixed ? 0 : millisToNextBeat(nowMillis);
  }

  /** So many bytes end the wait for a beat. */
  int enoughBytes() {
    return fixed ? ENOUGH_BYTES_IF_FIXED : ENOUGH_BYTES;
  }

  /** How long entries that nobody waits for may stay unsynced. The next beat nearly always asks. */
  int millisToUnaskedSync(long nowMillis) {
    int beat = millisToNextBeat(nowMillis);
    return beat == 0 ? 0 : beat + beatMillis;
  }
}
