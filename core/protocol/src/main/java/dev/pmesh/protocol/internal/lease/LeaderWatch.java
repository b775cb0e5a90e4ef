package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootReport.Phase;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Notices a Raft group that cannot elect a leader although every root answers. Its members may look
 * like a majority and not be one: after two processes have contended for one root's seat, Raft's
 * configuration can name the one that is gone. Only a cold start gets out of that. It also gives up
 * on a silent root that the group's majority needs, if those that answer are enough for a cold
 * start.
 */
public final class LeaderWatch {
  private static final int TERMS_OF_PATIENCE = 10;
  private static final int TERMS_WITH_NO_MAJORITY = 2;

  private final int roots;
  private boolean leaderless;
  private long since;

  /** {@code roots} is how many are configured. */
  public LeaderWatch(int roots) {
    this.roots = roots;
  }

  /**
   * Whether this root should restart. Call it with each new set of reports.
   *
   * @param canElect whether these incarnations are a majority of this root's Raft configuration
   */
  public boolean isStuck(
      RootReport self,
      Collection<RootReport> others,
      Predicate<Set<Long>> canElect,
      long nowNanos) {
    boolean all = others.size() == roots - 1;
    List<RootReport> heard = Stream.concat(Stream.of(self), others.stream()).toList();
    if (!leaderless) {
      since = nowNanos;
    }
    leaderless =
        all
            ? self.getPhase() == Phase.MEMBER && heard.stream().noneMatch(RootReport::getLeader)
            : self.getPhase() != Phase.WAITING && onlySilenceUpholds(self.getGroup(), heard);
    Set<Long> running =
        heard.stream().map(root -> root.getSeat().getIncarnation()).collect(Collectors.toSet());
    long terms = all && canElect.test(running) ? TERMS_OF_PATIENCE : TERMS_WITH_NO_MAJORITY;
    return leaderless
        && nowNanos - since > terms * TimeUnit.MILLISECONDS.toNanos(self.getTermMillis());
  }

  /**
   * A newcomer upholds nothing, even if it votes or leads: it takes a majority of members to admit
   * it. Founders need no admission, so a slow founding is left alone.
   */
  private boolean onlySilenceUpholds(RaftGroupName group, List<RootReport> heard) {
    Predicate<RootReport> upholds =
        root -> root.getPhase() == Phase.MEMBER || root.getPledge().getGroup().equals(group);
    long witnesses = heard.stream().filter(upholds.or(root -> root.getDisk().getWitness())).count();
    return heard.stream().filter(upholds).count() < Rosters.majority(roots)
        && witnesses >= ColdStart.quorum(roots);
  }
}
