package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.RootReport;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Notices a Raft group that cannot elect a leader although every root answers. Its members may look
 * like a majority and not be one: after two processes have contended for one root's seat, Raft's
 * configuration can name the one that is gone. Only a cold start gets out of that. It also gives up
 * on a silent root that the group's majority needs, if those that answer are enough for a cold
 * start.
 */
public final class LeaderWatch {
  private static final int TERMS_OF_PATIENCE = 10;
  private static final int TERMS_FOR_THE_SILENT = 2;

  private final int roots;
  private boolean leaderless;
  private long since;

  /** {@code roots} is how many are configured. */
  public LeaderWatch(int roots) {
    this.roots = roots;
  }

  /** Whether this root should restart. Call it with each new set of reports. */
  public boolean isStuck(RootReport self, Collection<RootReport> others, long nowNanos) {
    long members =
        1 + others.stream().filter(other -> other.getPhase() == RootReport.Phase.MEMBER).count();
    long witnesses =
        others.stream()
            .filter(other -> other.getPhase() == RootReport.Phase.WAITING)
            .filter(other -> other.getDisk().getWitness())
            .count();
    boolean onlySilenceUpholds =
        members < Rosters.majority(roots) && members + witnesses >= ColdStart.quorum(roots);
    boolean all = others.size() == roots - 1;
    if (!leaderless) {
      since = nowNanos;
    }
    leaderless =
        self.getPhase() == RootReport.Phase.MEMBER
            && !self.getLeader()
            && (all || onlySilenceUpholds)
            && others.stream().noneMatch(RootReport::getLeader);
    long terms = all ? TERMS_OF_PATIENCE : TERMS_FOR_THE_SILENT;
    return leaderless
        && nowNanos - since > terms * TimeUnit.MILLISECONDS.toNanos(self.getTermMillis());
  }
}
