package dev.pmesh.control.raft;

import com.google.common.primitives.Longs;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Lengthens a root's patience while elections bring no progress. A vote and a commit each wait for
 * disks, and with fixed timeouts a group whose every write takes a second would never keep a
 * leader. Roots that merely lack a majority do not slow down: no term begins without one.
 */
public final class Tempo implements DivisionProperties {
  /** One for a lost leader, and one for a split vote. */
  private static final int ORDINARY_ELECTIONS = 2;

  private static final int MOST_DOUBLINGS = 3;
  private static final Duration PROMPT = Duration.ofMillis(250);

  private static final Duration SLOW_WRITE = Duration.ofMillis(500);
  private static final Duration REMEMBERED = Duration.ofSeconds(10);

  private record Slowness(int factor, long untilNanos) {
    int now() {
      return System.nanoTime() - untilNanos < 0 ? factor : 1;
    }
  }

  private final RaftServer.Division division;
  private final DivisionProperties usual;
  private volatile long calmTerm;
  private volatile Slowness slowness = new Slowness(1, System.nanoTime());

  private Tempo(RaftServer.Division division) {
    this.division = division;
    this.usual = division.properties();
  }

  /** Ratis reads its timeouts from its settings only once, and has no way to replace them. */
  static Tempo govern(RaftServer.Division division) {
    Tempo tempo = new Tempo(division);
    try {
      field(division, "divisionProperties").set(division, tempo);
      // The short timeout of a first election would else hold until one has been won.
      ((AtomicBoolean) field(division, "firstElectionSinceStartup").get(division)).set(false);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its timeouts elsewhere", e);
    }
    return tempo;
  }

  private static Field field(RaftServer.Division division, String name)
      throws NoSuchFieldException {
    Field field = division.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** How long to wait now for what usually takes this long at most. */
  public Duration stretch(Duration patience) {
    return patience.multipliedBy(Math.max(factor(), slowness.now()));
  }

  /** Heartbeats keep a leader whose entries are slow, so no elections would show that they are. */
  void wroteIn(Duration time) {
    int needed = (int) Math.min(time.dividedBy(SLOW_WRITE) + 1, 1 << MOST_DOUBLINGS);
    if (needed > 1 && needed >= slowness.now()) {
      slowness = new Slowness(needed, System.nanoTime() + REMEMBERED.toNanos());
    }
  }

  /** Notes how long a commit took. A prompt one brings back the usual timeouts. */
  public void committedIn(Duration time) {
    if (time.compareTo(PROMPT) < 0) {
      calmTerm = division.getInfo().getCurrentTerm();
    }
  }

  private int factor() {
    long inVain = division.getInfo().getCurrentTerm() - calmTerm - ORDINARY_ELECTIONS;
    return 1 << Longs.constrainToRange(inVain, 0, MOST_DOUBLINGS);
  }

  /** Heartbeats go by this, so it stays: other roots may not have slowed down. */
  @Override
  public TimeDuration minRpcTimeout() {
    return usual.minRpcTimeout();
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    return usual.maxRpcTimeout().multiply(factor());
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return usual.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return usual.rpcSlownessTimeout();
  }
}
