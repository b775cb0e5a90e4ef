package dev.pmesh.jdbc.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.guard.Footprint.Sources;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Runs writes, so that one that is blocked, or whose result is, changes nothing. */
record Writes(Session session, Runner runner, Plans plans, WritePlan plan) {
  private static final Double NO_DEADLINE = Double.POSITIVE_INFINITY;
  private static final String PUBLIC = StoredLabel.text(Label.PUBLIC);

  /** Comparing against a longer one would cost more than the round trip that it saves. */
  private static final int MAX_CEILING_LENGTH = 400;

  /** A statement that stops itself at a deadline, and at a label above a ceiling. */
  private interface Capped {
    Outcome run(Double deadline, @Nullable String ceiling) throws SQLException;
  }

  Outcome run(Parameters parameters) throws SQLException {
    Transaction transaction = session.transaction();
    Label label = plan.isRowLocal() ? prepareRowLocal() : prepareCopy(parameters);
    if (plan.isSelfLabelled() && transaction.isAbsent()) {
      Outcome outcome =
          autoCommitted(
              label, (deadline, ceiling) -> selfLabelled(parameters, label, deadline, ceiling));
      if (outcome != null) {
        return outcome;
      }
    }
    leftovers().expect(label);
    return transaction.atomically(
        () -> {
          transaction.wrote(plan.whole(), label);
          Outcome outcome =
              plan.isSelfLabelled()
                  ? selfLabelled(parameters, label, NO_DEADLINE, null)
                  : probed(parameters, label);
          if (outcome.count() == 0) {
            transaction.confirmAtCommit();
          }
          return outcome;
        });
  }

  /** For a self-labelled plan without RETURNING. All entries are written under one label. */
  long[] runBatch(List<Parameters> entries) throws SQLException {
    Label label = prepareRowLocal();
    if (session.transaction().isAbsent() && combined(entries, label)) {
      long[] ones = new long[entries.size()];
      Arrays.fill(ones, 1);
      return ones;
    }
    return session
        .transaction()
        .atomically(
            () -> {
              session.transaction().wrote(plan.whole(), label);
              boolean tracked = session.transaction().isCallers();
              List<String> written = new ArrayList<>();
              List<String> keys = new ArrayList<>();
              long[] counts =
                  runner.batch(
                      plan.batched(tracked),
                      entries,
                      row -> written.add(row.getString(1)) && tracked && keys.add(row.getString(2)),
                      StoredLabel.text(label));
              if (!plan.isBlind()) {
                deliverCounts(entries, counts, written);
              }
              if (written.isEmpty()) {
                session.transaction().confirmAtCommit();
              } else if (tracked) {
                boolean whole =
                    keys.stream().allMatch(key -> key.length() <= WrittenKeys.BATCH_LENGTH);
                leaveToCaller(label, whole ? String.join(",", keys) : null);
              }
              return counts;
            });
  }

  /** Writes one row for each entry and commits, in one statement. If false, nothing has changed. */
  private boolean combined(List<Parameters> entries, Label label) throws SQLException {
    Combination combination = plan.combination();
    Entries arrays = combination.entries(entries, runner.typesStrings());
    if (arrays == null) {
      return false;
    }
    Capped write =
        (deadline, ceiling) -> {
          Sql sql = combination.sql(runner, arrays, !deadline.isInfinite(), ceiling != null);
          Object[] own = arrays.after(StoredLabel.text(label), deadline, ceiling, entries.size());
          String written = Runner.text(runner.run(sql, arrays.first(), own).getResultSet());
          if (!plan.isBlind()) {
            RowLabels labels = new RowLabels(plan.footprint()).addList(written);
            plan.table().covered(labels.get(plan.target()).label());
            clearance(labels).deliver();
          }
          combination.noteHit();
          return Outcome.count(entries.size());
        };
    try {
      return autoCommitted(label, write) != null;
    } catch (SQLException e) {
      if (!combination.givesWayAfter(e)) {
        throw e;
      }
      return false;
    }
  }

  private void deliverCounts(List<Parameters> entries, long[] counts, List<String> written)
      throws SQLException {
    RowLabels labels = new RowLabels(plan.footprint());
    int next = 0;
    for (int i = 0; i < counts.length; i++) {
      String row = counts[i] == 1 ? written.get(next++) : null;
      if (row == null || row.length() > WritePlan.BATCH_LABEL_LENGTH) {
        row = runner.probe(plan.footprint(), entries.get(i));
      }
      labels.addList(row);
    }
    plan.table().covered(labels.get(plan.target()).label());
    clearance(labels).deliver();
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] == 0) {
        leftovers().label(labels, entries.get(i));
      }
    }
  }

  /** Checks the label that rows are about to get, and has the high-water label cover it. */
  private Label prepare(Label influence) throws SQLException {
    Gate gate = gate();
    Label sent = gate.send(plan.whole().store());
    Policy policy = gate.policy();
    plan.requireClassified(policy);
    Label label = sent.join(influence).join(plan.footprint().sources(policy).columns());
    if (plan.whole().store().under(policy).check(label) != Verdict.ALLOW) {
      session.requireFresh(plans);
      gate.check(label, plan.whole().store(), plan.footprint().origin(), gate.zone().id());
    }
    if (!plan.isBlind()) {
      // Before the high-water label rises, which no rollback undoes.
      session.checkAhead(plans, plan.footprint());
    }
    session.database().noteWrite();
    if (!plan.table().highWater().covers(label)) {
      session.database().raise(session.access(), plans.schema(), plan.table(), label);
    }
    return label;
  }

  /** A row's new values may still come from its other columns. */
  private Label prepareRowLocal() throws SQLException {
    Label label = prepare(Label.PUBLIC);
    if (plan.target() >= 0) {
      plan.footprint().origins(gate()).count(plan.target(), plan.whole().store(), label);
    }
    return label;
  }

  /** New rows take the label of those that they are derived from, as these are now. */
  private Label prepareCopy(Parameters parameters) throws SQLException {
    RowLabels before = session.transaction().ownWrites(plan.footprint());
    Clearance inputs = clearance(before.addList(runner.probe(plan.footprint(), parameters)));
    Label label = prepare(inputs.check(gate().zone()));
    inputs.countInto(plan.whole().store());
    return label;
  }

  /**
   * Writes and commits in one round trip. That needs the result to be allowed whichever row it
   * meets, so the statement stops itself at a label above those known to be. Null if it cannot.
   */
  private @Nullable Outcome autoCommitted(Label label, Capped write) throws SQLException {
    if (!plan.isBlind() && plan.table().isInDoubt()) {
      return null;
    }
    Policy policy = gate().policy();
    String ceiling = null;
    boolean carried =
        plan.whole().store().under(policy).carrier() && session.readers().areCarriers(policy);
    if (!plan.isBlind() && !carried) {
      ceiling = ceiling(policy);
      if (ceiling == null) {
        return null;
      }
    }
    String limit = ceiling;
    try {
      return Deadline.within(
          session, Map.of(plan.whole().store(), label), deadline -> write.run(deadline, limit));
    } catch (SQLException e) {
      if (Stop.of(e) != Stop.ABOVE_CEILING) {
        throw e;
      }
      return null;
    }
  }

  private @Nullable String ceiling(Policy policy) throws SQLException {
    Sources sources = plan.footprint().sources(policy);
    Label highWater = plan.table().highWater();
    Label worst = highWater.join(sources.fixed().get(plan.target()));
    String text = StoredLabel.text(highWater);
    boolean usable =
        text.length() <= MAX_CEILING_LENGTH
            && Clearance.isWhole(plan.table().floor(), sources, plan.target())
            && plan.whole().store().under(policy).check(worst) == Verdict.ALLOW
            && session.readers().allow(policy, worst);
    return usable ? text + "," + PUBLIC + (sources.sourced().get(plan.target()) ? ",*" : "") : null;
  }

  private Outcome selfLabelled(
      Parameters parameters, Label label, Double deadline, @Nullable String ceiling)
      throws SQLException {
    String text = StoredLabel.text(label);
    boolean tracked = session.transaction().isCallers();
    Sql sql = tracked ? plan.tracked() : plan.labelled(!deadline.isInfinite(), ceiling != null);
    ResultSet rows = runner.run(sql, parameters, text, deadline, ceiling).getResultSet();
    if (plan.isBlind()) {
      if (tracked) {
        leaveToCaller(label, keys(rows));
      }
      return Outcome.count(rows.last() ? rows.getRow() : 0);
    }
    RowLabels labels = new RowLabels(plan.footprint());
    int count = labels.addAll(plan.target(), rows, plan.width() + 1);
    plan.table().covered(labels.get(plan.target()).label());
    if (count == 0) {
      labels.addList(probeAndConfirm(parameters));
    }
    Clearance clearance = clearance(labels).deliver();
    if (count == 0) {
      leftovers().label(labels, parameters);
    }
    if (tracked) {
      leaveToCaller(count == 1 ? label.join(labels.get(plan.target()).label()) : label, keys(rows));
    }
    return Outcome.of(plan, rows, clearance, count);
  }

  /**
   * Notes rows whose fate the caller has yet to decide.
   *
   * @param held what each of them holds at least
   * @param keys as for {@link Decision#wrote}, or empty if there are none
   */
  private void leaveToCaller(Label held, @Nullable String keys) {
    if (keys == null || !keys.isEmpty()) {
      Label source = plan.table().source(gate().policy()).orElse(Label.PUBLIC);
      Label covered = held.join(source).join(plan.table().floor().label());
      session.transaction().decision().wrote(plan.whole(), covered, gate().zone(), keys);
    }
  }

  private String keys(ResultSet rows) throws SQLException {
    StringJoiner keys = new StringJoiner(",");
    while (rows.next()) {
      keys.add(rows.getString(plan.width() + 2));
    }
    rows.beforeFirst();
    return keys.toString();
  }

  /** The labels of the rows that a write left alone. If it has committed, that is confirmed too. */
  private String probeAndConfirm(Parameters parameters) throws SQLException {
    return session.transaction().isAbsent()
        ? Runner.trailingProbe(runner.run(plan.thenProbe(Sql.of(Transaction.CONFIRM)), parameters))
        : runner.probe(plan.footprint(), parameters);
  }

  private Outcome probed(Parameters parameters, Label label) throws SQLException {
    String text = StoredLabel.text(label);
    boolean tracked = session.transaction().isCallers();
    Statement both = runner.run(tracked ? plan.tracked() : plan.probed(), parameters, text);
    ResultSet rows = both.getResultSet();
    RowLabels labels =
        session.transaction().ownWrites(plan.footprint()).addList(Runner.trailingProbe(both));
    if (!plan.isRowLocal() && !label.covers(clearance(labels).check(gate().zone()))) {
      throw Stop.INPUT_ROSE.exception();
    }
    long count =
        plan.write().returning()
            ? labels.addAll(plan.target(), rows, plan.width() + 1)
            : Long.parseLong(Runner.text(rows));
    Clearance clearance = clearance(labels).deliver();
    leftovers().label(labels, parameters);
    if (tracked && count > 0) {
      leaveToCaller(label, plan.write().returning() ? keys(rows) : rows.getString(2));
    }
    return Outcome.of(plan, rows, clearance, count);
  }

  private Leftovers leftovers() {
    return new Leftovers(session, runner, plans, plan);
  }

  private Clearance clearance(RowLabels labels) {
    return new Clearance(session.readers(), plan.footprint(), labels);
  }

  private Gate gate() {
    return session.readers().gate();
  }
}
