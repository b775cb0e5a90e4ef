package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.Footprint.Sources;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Runs writes, so that one that is blocked, or whose result is, changes nothing. */
record Writes(Session session, Runner runner, Plans plans, WritePlan plan) {
  static final Double NO_DEADLINE = Double.POSITIVE_INFINITY;
  private static final String PUBLIC = StoredLabel.text(Label.PUBLIC);

  /** Comparing against a longer one would cost more than the round trip that it saves. */
  private static final int MAX_CEILING_LENGTH = 400;

  /** A statement that stops itself at a deadline, and at a label above a ceiling. */
  interface Capped {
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
  Label prepareRowLocal() throws SQLException {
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
  @Nullable Outcome autoCommitted(Label label, Capped write) throws SQLException {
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
    return usable
        ? text + ",-," + PUBLIC + (sources.sourced().get(plan.target()) ? ",*" : "")
        : null;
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
  void leaveToCaller(Label held, @Nullable String keys) {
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
    boolean listed = tracked || plan.hasRisingInputs();
    Statement both = runner.run(listed ? plan.tracked() : plan.probed(), parameters, text);
    ResultSet rows = both.getResultSet();
    RowLabels labels =
        session.transaction().ownWrites(plan.footprint()).addList(Runner.trailingProbe(both));
    Label read = plan.isRowLocal() ? label : clearance(labels).check(gate().zone());
    if (!label.covers(read) && !(listed && plan.canCatchUp())) {
      plan.noteRisingInputs();
      throw Stop.INPUT_ROSE.exception();
    }
    long count =
        plan.write().returning()
            ? labels.addAll(plan.target(), rows, plan.width() + 1)
            : Long.parseLong(Runner.text(rows));
    String keys =
        !listed || count == 0 ? "" : plan.write().returning() ? keys(rows) : rows.getString(2);
    Label held = label.covers(read) ? label : catchUp(label.join(read), labels, keys);
    Clearance clearance = clearance(labels).deliver();
    leftovers().label(labels, parameters);
    if (tracked) {
      leaveToCaller(held, keys);
    }
    return Outcome.of(plan, rows, clearance, count);
  }

  /** Gives the rows just written what their inputs gained meanwhile, and returns their label. */
  private Label catchUp(Label risen, RowLabels inputs, String keys) throws SQLException {
    Label label = prepare(risen);
    clearance(inputs).deliver().countInto(plan.whole().store());
    leftovers().expect(label);
    session.transaction().wrote(plan.whole(), label);
    Sql raise = new WrittenKeys(plan.table()).raise();
    String text = StoredLabel.text(label);
    if (!Rechecks.pass(runner, plan.table(), () -> runner.runOwn(raise, text, "[" + keys + "]"))) {
      throw Stop.INPUT_ROSE.exception();
    }
    return label;
  }

  Leftovers leftovers() {
    return new Leftovers(session, runner, plans, plan);
  }

  Clearance clearance(RowLabels labels) {
    return new Clearance(session.readers(), plan.footprint(), labels);
  }

  private Gate gate() {
    return session.readers().gate();
  }
}
