package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes, so that one that is blocked, or whose result is, changes nothing. All checks come
 * before the commit: in the statement if it is a {@link ShortWrite}, and else in a transaction.
 */
record Writes(Session session, Runner runner, Plans plans, WritePlan plan, Set<Integer> inherited) {
  /** Its plan passes no marks on by {@link Inheritance}. */
  Writes(Session session, Runner runner, Plans plans, WritePlan plan) {
    this(session, runner, plans, plan, Set.of());
  }

  Outcome run(Parameters parameters) throws SQLException {
    Strangers strangers = strangers(parameters);
    if (!strangers.some()) {
      return run(parameters, strangers.all());
    }
    return new Writes(session, runner, plans, Strangers.sparing(gate().policy(), plans, plan))
        .runMarkingSome(strangers.added(plan, parameters));
  }

  private Outcome runMarkingSome(Parameters parameters) throws SQLException {
    try {
      return run(parameters, false);
    } catch (SQLException e) {
      if (!Strangers.FIRST_MET.equals(e.getSQLState())) {
        throw e;
      }
      var unused = marked(Label.PUBLIC);
      throw Stop.INPUT_ROSE.exception();
    }
  }

  Strangers strangers(Parameters parameters) throws SQLException {
    return Strangers.of(gate().policy(), plan, parameters, gate().zone());
  }

  private boolean haveStrangers(RowLabels inputs) throws SQLException {
    return Strangers.areAmong(
        gate().policy(), plan, inputs, session.readers().attribution(), inherited);
  }

  private Label marked(Label prepared) throws SQLException {
    Label label = Strangers.marked(gate(), plan.whole().store(), prepared);
    new TableLabels(session, plans, plan.whole()).raiseHighWater(label);
    return label;
  }

  private Outcome run(Parameters parameters, boolean ofStrangers) throws SQLException {
    noteGiven(parameters);
    Transaction transaction = session.transaction();
    RowLabels before = plan.isRowLocal() ? null : probe(parameters);
    if (!ofStrangers && before != null && inherited.isEmpty() && haveStrangers(before)) {
      Inheritance form = Inheritance.of(gate().policy(), plan, parameters);
      Writes passing = new Writes(session, runner, plans, plan, form.scans().keySet());
      if (!passing.haveStrangers(before)) {
        return new Writes(
                session, runner, plans, (WritePlan) plans.screened(plan, form), passing.inherited)
            .runMarkingSome(parameters);
      }
    }
    Label prepared = before == null ? prepareRowLocal() : prepareCopy(before);
    Label label =
        ofStrangers || (before != null && haveStrangers(before)) ? marked(prepared) : prepared;
    leftovers().expect(prepared);
    Outcome atOnce =
        mayBeShort()
            ? atOnce(plan.shortPlan().sql(session.database()), parameters, label, own -> own)
            : null;
    if (atOnce != null) {
      return atOnce;
    }
    Label ahead =
        before == null
            ? Label.PUBLIC
            : leftovers().expectFreeKeys(before, parameters, Label.PUBLIC);
    return transaction.atomically(
        () -> {
          transaction.wrote(plan.whole(), label);
          Outcome outcome =
              plan.isSelfLabelled()
                  ? selfLabelled(parameters, label)
                  : probed(parameters, label, ahead);
          if (outcome.count() == 0) {
            transaction.ending().confirmAtCommit();
          }
          transaction.conflicts().labelHeldLocks(plans, plan);
          return outcome;
        });
  }

  boolean mayBeShort() throws SQLException {
    return session.allowsShortWrites() && plan.shortPlan().isPossible();
  }

  /**
   * Runs a {@link ShortWrite}. If null, nothing has changed.
   *
   * @param own completes the guard's parameters
   */
  @Nullable Outcome atOnce(Sql sql, Parameters parameters, Label label, UnaryOperator<Object[]> own)
      throws SQLException {
    session.serverClock();
    ShortWrite write =
        ShortWrite.begin(
            session.readers(),
            session.database(),
            plan,
            label,
            session.transaction().erasures().checkedUnder());
    if (write == null) {
      return null;
    }
    write.leaveFenceWhile(runner::commitWaitsForALock);
    ResultSet row;
    try {
      row = runner.commitImpatiently(sql, parameters, own.apply(write.own())).getResultSet();
    } catch (SQLException e) {
      if (write.failed(e)) {
        return null;
      }
      throw e;
    } catch (RuntimeException | Error e) {
      write.failed(new SQLException("", Queries.OUTCOME_UNKNOWN));
      throw e;
    }
    if (!row.next()) {
      write.metNoRow();
      return plan.isBlind() || !leftovers().areNone() ? null : withNoRow(row, parameters);
    }
    Clearance clearance =
        write.committed(row.getString(plan.width() + 1), row.getString(plan.width() + 2));
    row.beforeFirst();
    return Outcome.of(plan, row, clearance, 1);
  }

  private Outcome withNoRow(ResultSet none, Parameters parameters) throws SQLException {
    Sql confirmed = Sql.concat(plan.footprint().probe(), ", (" + Transaction.CONFIRM + ")");
    String labels = Runner.text(runner.commit(confirmed, parameters).getResultSet());
    return Outcome.of(
        plan, none, clearance(new RowLabels(plan.footprint()).addList(labels)).deliver(), 0);
  }

  void noteGiven(Parameters parameters) throws SQLException {
    session
        .given()
        .note(session.readers(), plan.table(), plan.givenSources(gate().policy(), parameters));
  }

  /** Checks the label that rows are about to get, and has the high-water label cover it. */
  private Label prepare(Label influence) throws SQLException {
    Gate gate = gate();
    Label sent = gate.send(plan.whole().store());
    Policy policy = gate.policy();

    Label label = plan.labelFrom(policy, sent.join(influence));
    Label held = plan.held(policy, label);
    if (plan.whole().store().under(policy).check(held) != Verdict.ALLOW) {
      plans.requireFresh(session.access(), plan.footprint().relations());
      List<AuditEvent.Entry> parts = new ArrayList<>(gate.zone().trail());
      String origin =
          plan.footprint().inputs().isEmpty() ? gate.self().name() : plan.footprint().origin();
      parts.add(new AuditEvent.Entry(origin, label));
      parts.add(new AuditEvent.Entry(plan.table().name(), held));
      gate.check(held, plan.whole().store(), origin, gate.zone().id(), parts);
    }
    if (!plan.isBlind()) {
      // Before the high-water label rises, which no rollback undoes.
      session.checkAhead(plans, plan.footprint());
    }
    session.database().noteWrite();
    new TableLabels(session, plans, plan.whole()).raiseHighWater(label);
    return label;
  }

  /** A row's new values may still come from its other columns. */
  Label prepareRowLocal() throws SQLException {
    Label label = prepare(Label.PUBLIC);
    plan.countOwnRows(gate(), label);
    return label;
  }

  private RowLabels probe(Parameters parameters) throws SQLException {
    RowLabels own = session.transaction().ownWrites(plan.footprint());
    return own.addList(runner.probe(plan.footprint(), parameters));
  }

  /** New rows take the label of those that they are derived from, as these are now. */
  private Label prepareCopy(RowLabels before) throws SQLException {
    Clearance inputs = clearance(before);
    Label label = prepare(inputs.check(gate().zone()));
    inputs.countInto(plan.whole().store());
    return label;
  }

  /** Runs a {@linkplain WritePlan#isSelfLabelled self-labelled} write, in a transaction. */
  Outcome selfLabelled(Parameters parameters, Label label) throws SQLException {
    boolean tracked = session.transaction().isCallers();
    if (tracked
        && session.transaction().mostKeyBytes() > 0
        && plan.isBlind()
        && !plan.writesOneRow()) {
      return summedUp(parameters, label);
    }
    Sql sql = tracked ? plan.tracked() : plan.labelled();
    String text = StoredLabel.text(label);
    WritePlan.passLabel(runner, sql, text);
    ResultSet rows = runner.run(sql, parameters, text).getResultSet();
    Set<String> written = new HashSet<>();
    int count = 0;
    for (; rows.next(); count++) {
      written.add(rows.getString(plan.width() + 1));
    }
    rows.beforeFirst();
    Label held = label;
    Outcome outcome = Outcome.count(count);
    if (plan.isBlind()) {
      requireSuitable(written);
    } else {
      RowLabels labels = new RowLabels(plan.footprint());
      written.forEach(row -> labels.add(plan.target(), StoredLabel.parse(row)));
      plan.table().covered(labels.get(plan.target()).label());
      if (count == 0) {
        labels.addList(runner.probe(plan.footprint(), parameters));
      }
      outcome = Outcome.of(plan, rows, clearance(labels).deliver(), count);
      requireSuitable(written);
      if (count <= 1) {
        held = label.join(labels.get(plan.target()).label());
      }
      if (count == 0) {
        leftovers().label(labels, parameters, held);
      }
    }
    if (tracked) {
      leaveToCaller(held, keys(rows));
    }
    return outcome;
  }

  /** Runs a blind write for a caller that has no room for a result with a row for each key. */
  private Outcome summedUp(Parameters parameters, Label label) throws SQLException {
    Sql sql = plan.trackedUpTo(session.transaction().mostKeyBytes());
    String text = StoredLabel.text(label);
    WritePlan.passLabel(runner, sql, text);
    ResultSet sum = runner.run(sql, parameters, text).getResultSet();
    long count = Long.parseLong(Runner.text(sum));
    if (count > 0) {
      requireSuitable(Splitter.on(';').splitToList(sum.getString(2)));
      leaveToCaller(label, sum.getString(3));
    }
    return Outcome.count(count);
  }

  /** Blocks the write unless the table may hold each of these labels, which its rows now have. */
  void requireSuitable(Collection<String> written) throws SQLException {
    for (String row : written) {
      Label label = StoredLabel.parse(row).label();
      plan.table().covered(label);
      requireSuitable(label);
    }
  }

  private void requireSuitable(Label row) throws SQLException {
    Label label = row.join(plan.writtenSources(gate().policy()));
    session.transaction().holdings().add(gate(), plan.whole(), label);
  }

  /**
   * Notes rows whose fate the caller has yet to decide.
   *
   * @param held what each of them holds at least
   * @param keys as for {@link Decision#wrote}, or empty if there are none
   */
  void leaveToCaller(Label held, @Nullable String keys) {
    if (keys == null || !keys.isEmpty()) {
      Label covered = plan.whole().held(gate().policy(), held);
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

  private Outcome probed(Parameters parameters, Label label, Label ahead) throws SQLException {
    String text = StoredLabel.text(label);
    boolean tracked = session.transaction().isCallers();
    boolean listed = tracked || plan.hasRisingInputs();
    long most = session.transaction().mostKeyBytes();
    Sql sql = !listed ? plan.counted() : most > 0 ? plan.trackedUpTo(most) : plan.tracked();
    WritePlan.passLabel(runner, sql, text);
    Runner.Probed both = runner.probed(sql, plan.footprint(), parameters, text);
    ResultSet rows = both.rows();
    RowLabels labels = session.transaction().ownWrites(plan.footprint()).addList(both.labels());
    Label read = plan.isRowLocal() ? label : clearance(labels).check(gate().zone());
    if (!label.subjects().equals(Subjects.STRANGERS) && haveStrangers(labels)) {
      throw Stop.INPUT_ROSE.exception();
    }
    if (!label.covers(read) && !(listed && plan.canCatchUp())) {
      plan.noteRisingInputs();
      throw Stop.INPUT_ROSE.exception();
    }
    long count =
        plan.write().returning()
            ? labels.addAll(plan.target(), rows, plan.width() + 1)
            : Long.parseLong(Runner.text(rows));
    String keys =
        !listed || count == 0 ? "" : plan.write().returning() ? keys(rows) : rows.getString(3);
    Clearance clearance = clearance(labels);
    Label held = label.covers(read) ? label : catchUp(label.join(read), clearance, keys);
    clearance.deliver();
    if (count > 0 && plan.target() >= 0) {
      requireSuitable(held.join(labels.get(plan.target()).label()));
    } else if (count > 0) {
      // Each has taken in its key's tombstone.
      for (String row : Splitter.on(';').split(rows.getString(2))) {
        requireSuitable(held.join(StoredLabel.parse(row).label()));
      }
    }
    leftovers().expectFreeKeys(labels, parameters, ahead);
    leftovers().label(labels, parameters, held);
    if (tracked) {
      leaveToCaller(held, keys);
    }
    return Outcome.of(plan, rows, clearance, count);
  }

  /** Gives the rows just written what their inputs gained meanwhile, and returns their label. */
  private Label catchUp(Label risen, Clearance inputs, @Nullable String keys) throws SQLException {
    if (keys == null) {
      throw Stop.INPUT_ROSE.exception();
    }
    Label label = prepare(risen);
    inputs.deliver().countInto(plan.whole().store());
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
