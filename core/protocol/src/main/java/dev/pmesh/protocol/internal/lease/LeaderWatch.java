package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.RootReport;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Notices a Raft group that cannot elect a leader although every root answers. Its members may look
 * like a majority and not be one: after two processes have contended for one root's seat, Raft's
 * configuration can name the one that is gone. Only a cold start gets out of that.
 */
public final class LeaderWatch {
  private static final int TERMS_OF_PATIENCE = 10;

  private final int roots;
  private boolean leaderless;
  private long since;

  /** {@code roots} is how many are configured. */
  public LeaderWatch(int roots) {
    this.roots = roots;
  }

  /** Whether this root should restart. Call it with each new set of reports. */
  public boolean isStuck(RootReport self, Collection<RootReport> others, long nowNanos) {
    if (!leaderless) {
      since = nowNanos;
    }
    leaderless =
        self.getPhase() == RootReport.Phase.MEMBER
            && !self.getLeader()
            && others.size() == roots - 1
            && others.stream().noneMatch(RootReport::getLeader);
    return leaderless
        && nowNanos - since
            > TERMS_OF_PATIENCE * TimeUnit.MILLISECONDS.toNanos(self.getTermMillis());
  }
}
