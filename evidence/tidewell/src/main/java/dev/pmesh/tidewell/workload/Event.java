package dev.pmesh.tidewell.workload;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** An entry of the timeline. */
public sealed interface Event {
  double at();

  /** A change to the policy, which an admin sends once the one before has been answered. */
  record Change(double at, Change.Op op, List<Rules.Rule> rules, String declassifier)
      implements Event {
    /** The kinds of change. */
    public enum Op {
      TIGHTEN,
      LOOSEN,
      REVOKE_DECLASSIFIER,
      BAD_POLICY
    }

    public String describe() {
      List<String> pairs = rules.stream().map(r -> r.category() + "/" + r.purpose()).toList();
      String subject =
          pairs.size() > 3 ? pairs.size() + " rules" : String.join(", ", pairs) + declassifier;
      return op.name().toLowerCase(Locale.ROOT) + " " + subject;
    }
  }

  /**
   * Members who withdraw their consent to some purposes, at a steady rate.
   *
   * @param grantAfter the seconds after which each grants it again
   * @param already for some of the purposes, the share of members who withdrew before the run
   */
  record Withdrawals(
      double at,
      double lasts,
      double perSecond,
      List<String> purposes,
      double grantAfter,
      Map<String, Double> already)
      implements Event {}

  /** One request by the first hot member. */
  record Probe(double at, Flow.Request kind) implements Event {}

  /**
   * A fault.
   *
   * @param lasts seconds until it is undone
   * @param subject the service or consumer that the role names, {@code *}, or empty
   * @param count how many it hits, or 0 if {@code share} says so
   * @param fromDump whether a restore loads a dump into the running database
   * @param by how far offsets are rewound or the clock steps, in seconds, or the share of time that
   *     is withheld
   */
  record Fault(
      double at,
      Fault.Op op,
      double lasts,
      Role role,
      String subject,
      int count,
      double share,
      boolean awayFromAll,
      double backupAt,
      boolean fromDump,
      double by,
      double fsyncMillis,
      double delayMillis,
      double loss)
      implements Event {

    /** The kinds of fault. */
    public enum Op {
      KILL,
      PAUSE,
      STARVE,
      PARTITION,
      ROLLING_RESTART,
      WIPE,
      RESTORE,
      REWIND,
      POWER_LOSS,
      SLOW_DISK,
      SLOW_NET,
      DISK_FULL,
      CLOCK_STEP
    }

    /** Whom a fault hits. */
    public enum Role {
      SERVICE,
      CONSUMER,
      QUERY,
      POLICY,
      POLICY_LEADER,
      MACHINE,
      REGION,
      STORE,
      QUEUE,
      AUDIT
    }

    /** How many of so many candidates it hits: at least one, if there is one. */
    public int hits(int candidates) {
      int wanted = count > 0 ? count : (int) Math.max(1, Math.round(share * candidates));
      return Math.min(wanted, candidates);
    }

    public String describe() {
      String who = role.name().toLowerCase(Locale.ROOT) + (subject.isEmpty() ? "" : ":" + subject);
      return String.format(
          Locale.ROOT, "%s %s at %.1f s", op.name().toLowerCase(Locale.ROOT), who, at);
    }
  }
}
