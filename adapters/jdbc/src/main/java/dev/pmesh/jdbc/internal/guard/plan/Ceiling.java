package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.policy.Verdict;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A label up to which a written row passes all the checks that would else follow its statement. It
 * is as much of the table's high-water label as the table and the service may both hold.
 */
public final class Ceiling {
  private final Policy policy;
  private final Label highWater;
  private final Destination service;
  private final Destination table;

  /** A carrier may hold any row, and a blind write tells nothing of it. */
  private final boolean needless;

  private final Label least;
  private final @Nullable Label most;
  private final String text;

  Ceiling(Target self, Policy policy, WritePlan plan, Label highWater) throws SQLException {
    this.policy = policy;
    this.highWater = highWater;
    this.service = self.under(policy);
    this.table = plan.whole().store().under(policy);
    this.needless = plan.isBlind() && table.carrier();
    Footprint.Sources sources = plan.footprint().sources(policy);
    this.least = plan.held(policy, sources.all());
    Label label = least;
    for (Label part : highWater.parts()) {
      Label more = Whose.nobodys(policy, label.join(part));
      label = allows(more) ? more : label;
    }
    boolean readable =
        plan.isBlind()
            || (!plan.table().isInDoubt()
                && !policy.consent().screen(List.of(service)).isNeeded()
                && sources.isWhole(plan.table().floor(), plan.target()));
    this.most = readable && allows(label) ? label : null;
    String early = plan.isBlind() || sources.sourced().get(plan.target()) ? ",*" : "";
    this.text =
        needless
            ? ""
            : StoredLabel.text(label)
                + ",-,"
                + StoredLabel.text(Label.PUBLIC)
                + ","
                + StoredLabel.text(Label.PUBLIC.about(Subjects.UNKNOWN))
                + ","
                // No check that follows a write asks whose rows a table holds.
                + StoredLabel.STRANGERS
                + early;
  }

  public Policy policy() {
    return policy;
  }

  boolean isFor(Policy held, Label someHighWater) {
    return policy.version() == held.version() && highWater.equals(someHighWater);
  }

  /** What a write under some label must keep in flight, or null if this does not reach so high. */
  public @Nullable Label inFlight(Label written) {
    if (needless) {
      return table.check(least.join(written)) == Verdict.ALLOW ? written : null;
    }
    Label whole = most == null ? null : most.join(written);
    return whole != null && Whose.nobodys(policy, whole).equals(most) ? whole : null;
  }

  /** As {@code pmesh.settled} takes it. */
  public String text() {
    return text;
  }

  private boolean allows(Label label) {
    return service.check(label) == Verdict.ALLOW && table.check(label) == Verdict.ALLOW;
  }
}
