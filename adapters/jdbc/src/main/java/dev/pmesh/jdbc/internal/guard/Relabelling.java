package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.Decision.Debt;
import dev.pmesh.jdbc.internal.guard.Decision.Extent;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.guard.plan.CapturedRows;
import dev.pmesh.jdbc.internal.guard.plan.WrittenKeys;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the rows of a transaction the label of the {@link Decision} that ends it. */
record Relabelling(Session session, List<Debt> debts) {
  private static final int TRIES = 5;

  private static final String COVER =
      "SELECT pmesh.raise(ARRAY[key], ARRAY[given], '{}', '{}')"
          + " FROM pmesh.tables, CAST(? AS text) given"
          + " WHERE id = ? AND NOT pmesh.covers(high_water, given)";

  static final String ON_ITS_OWN =
      "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; " + Transaction.LIMIT_IDLING;

  /** Others wait for the spare connection meanwhile. */
  private static final String BE_IMPATIENT = "SET LOCAL lock_timeout = '1s'";

  /** Takes the locks of a pledge in one round trip, and changes nothing. */
  private static final String TRY_LOCKS =
      "SELECT set_config('lock_timeout', '1s', true); INSERT INTO pmesh.tombstones SELECT g.* FROM pmesh.tombstones g, pmesh.tables WHERE false";

  private static final Logger log = LoggerFactory.getLogger(Relabelling.class);

  private record Rise(Table table, Label label, boolean whole) {}

  /** In the transaction, so that the labels and the rows take effect together. */
  void beforeCommit() throws SQLException {
    requirePledgeable();
    for (Debt debt : debts) {
      if (!debt.undone()) {
        for (Label row : outcomes(debt, session.own())) {
          session.transaction().holdings().add(session.readers().gate(), debt.table(), row);
        }
        session.transaction().created(debt.table().store(), debt.label());
        if (debt.keys() == null) {
          throw new SQLException(
              "the keys that a batch or a large write gave to "
                  + debt.table().table().name()
                  + " are too long to take the label that the zone gained since:"
                  + " read first, and write last",
              "54000");
        }
      }
    }
    Map<Rise, StringJoiner> rises = payable(session.own());
    // A rollback to a savepoint may have freed a table, for which a correction was waiting.
    if (debts.stream().anyMatch(Debt::undone)) {
      cover(session.runner(), session.access(), rises.keySet());
    }
    for (Rise rise : apply(session.runner(), rises)) {
      session.transaction().ending().raiseFloorAtCommit(rise.table, rise.label);
    }
  }

  /**
   * Commits a pledge for each key, over another connection. From then on reads have the labels,
   * whatever becomes of this process. It waits for no row, so a rollback calls it first. If it
   * fails, the rollback must still go ahead and try the rows.
   */
  void pledge() {
    try {
      Access access = impatient();
      for (Map.Entry<Rise, StringJoiner> keys : rises(mayBeAllowed(access)).entrySet()) {
        pledge(access, keys.getKey(), keys.getValue().toString());
      }
    } catch (SQLException e) {
      log.debug("Could not pledge a transaction's labels: SQLSTATE {}", e.getSQLState());
    } catch (FlowException e) {
      log.debug("Could not pledge a transaction's labels", e);
    } finally {
      if (session.database().isClosed()) {
        // This has opened the spare connection again.
        session.database().close();
      }
    }
  }

  /**
   * A lock that keeps a rollback from its pledge must keep a commit from its rows too. They are
   * then the same whichever end was chosen, though the process may not live to label them.
   */
  private void requirePledgeable() throws SQLException {
    session.access().run(TRY_LOCKS);
  }

  /** One that meets a lock does not stop the others. */
  private static void pledge(Access access, Rise rise, String keys) throws SQLException {
    String label = StoredLabel.text(rise.label);
    WrittenKeys written = new WrittenKeys(rise.table);
    try {
      access.run(COVER, label, rise.table.id());
      if (rise.whole) {
        access.run(Transaction.RAISE_FLOOR, rise.table.id(), label);
      } else if (!written.byPlace()) {
        access.run(written.pledge().text(), label, label, keys);
      }
    } catch (SQLException e) {
      throwUnlessLocked(e);
    }
  }

  /** If a migration keeps the rows from being read, they are taken to suit the label. */
  private List<Debt> mayBeAllowed(Access impatient) throws SQLException {
    try {
      return allowed(impatient);
    } catch (SQLException e) {
      throwUnlessLocked(e);
      Policy policy = session.readers().gate().policy();
      return debts.stream()
          .filter(d -> d.keys() != null && d.table().mayHold(policy, d.label()))
          .toList();
    }
  }

  static void throwUnlessLocked(SQLException e) throws SQLException {
    if (!"55P03".equals(e.getSQLState())) {
      throw e;
    }
  }

  /** A migration may be waiting for the transaction, and a statement here for the migration. */
  private Access impatient() throws SQLException {
    Access patient = noted();
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return patient.call(
            own -> {
              Queries.run(own, ON_ITS_OWN + "; " + BE_IMPATIENT);
              return task.run(own);
            });
      }
    }.within(patient.timeoutSeconds());
  }

  /** The loss of these labels must be noticed, like that of a caller's commit. */
  private Access noted() throws SQLException {
    return session.database().lastCommit().noting(session.access());
  }

  /** In a transaction of its own. Gives whether it was needed. */
  @CanIgnoreReturnValue
  boolean afterRollback() throws SQLException {
    for (int tries = 1; ; tries++) {
      try {
        ontoRows();
        return true;
      } catch (FlowException noCommitEither) {
        // A commit would have been turned down as well, so the rollback tells nothing.
        return false;
      } catch (SQLException e) {
        if (tries == TRIES || !"40P01".equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  /** One try, once the transaction is over. */
  void ontoRows() throws SQLException {
    Map<Rise, StringJoiner> rises = payable(session.access());
    if (!rises.isEmpty()) {
      noted().call(own -> alone(own, rises));
    }
  }

  /** For rows that can no longer be found, as after a migration. */
  void ontoTables() throws SQLException {
    for (Debt debt : debts) {
      Table table = debt.table().table();
      if (debt.table().mayHold(session.readers().gate().policy(), debt.label())
          && !session
              .access()
              .run("SELECT 1 FROM pmesh.tables WHERE id = ?", table.id())
              .isEmpty()) {
        session.raiseHighWater(table, debt.label());
        noted().run(Transaction.RAISE_FLOOR, table.id(), StoredLabel.text(debt.label()));
      }
    }
  }

  private boolean alone(Connection idle, Map<Rise, StringJoiner> rises) throws SQLException {
    Runner runner = new Runner(idle, session.database());
    runner.timeoutSeconds = session.runner().timeoutSeconds;
    Queries.run(idle, ON_ITS_OWN);
    if (session.transaction().isCutOff()) {
      Queries.run(idle, BE_IMPATIENT);
    }
    cover(runner, Access.on(idle), rises.keySet());
    for (Rise rise : apply(runner, rises)) {
      Queries.run(idle, Transaction.RAISE_FLOOR, rise.table.id(), StoredLabel.text(rise.label));
    }
    // Last, so that no other rollback's pledge waits for one that is itself waiting.
    for (Map.Entry<Rise, StringJoiner> keys : rises.entrySet()) {
      WrittenKeys written = new WrittenKeys(keys.getKey().table);
      if (!written.byPlace()) {
        runner.runOwn(
            written.redeem(), StoredLabel.text(keys.getKey().label), keys.getValue().toString());
      }
    }
    return true;
  }

  /**
   * Keeps corrections out until the transaction ends, and has the stored high-water labels cover
   * the rises. The guard's copies may be from before a correction. The control plane's never fall.
   */
  private static void cover(Runner transaction, Access access, Set<Rise> rises)
      throws SQLException {
    for (Rise rise : rises) {
      String table = rise.table.relation().sqlName();
      transaction.runOwn(Sql.of("LOCK TABLE ONLY " + table + " IN ROW EXCLUSIVE MODE"));
    }
    for (Rise rise : rises) {
      access.run(COVER, StoredLabel.text(rise.label), rise.table.id());
    }
  }

  private Map<Rise, StringJoiner> payable(Access rows) throws SQLException {
    List<Debt> allowed = allowed(rows);
    allowed.forEach(
        d -> new TableChecks(session.readers().gate(), d.table().store()).send(d.label()));
    return rises(allowed);
  }

  /** What a table may not hold could not have been committed there, so its absence says nothing. */
  private List<Debt> allowed(Access rows) throws SQLException {
    List<Debt> allowed = new ArrayList<>();
    for (Debt debt : debts) {
      if (debt.keys() != null && isAllowed(debt, rows)) {
        allowed.add(debt);
      }
    }
    return allowed;
  }

  /** The rows to raise, once the high-water labels cover them. */
  private Map<Rise, StringJoiner> rises(List<Debt> allowed) throws SQLException {
    Map<Rise, StringJoiner> rises = new LinkedHashMap<>();
    for (Debt debt : allowed) {
      Table table = debt.table().table();
      session.raiseHighWater(table, debt.label());
      rises
          .computeIfAbsent(
              new Rise(
                  table,
                  debt.label().anonymous(),
                  debt.extent() == Extent.TABLE || debt.extent() == Extent.ANY_ROW),
              rise -> new StringJoiner(",", "[", "]"))
          .add(debt.keys());
    }
    return rises;
  }

  private boolean isAllowed(Debt debt, Access rows) throws SQLException {
    Policy policy = session.readers().gate().policy();
    for (Label row : outcomes(debt, rows)) {
      CapturedRows streamed = CapturedRows.of(debt.table(), row);
      if (!debt.table().mayHold(policy, row) || (streamed != null && !streamed.mayPass(policy))) {
        return false;
      }
    }
    return true;
  }

  /** The labels that the rows would have, as far as that matters to their table. */
  private List<Label> outcomes(Debt debt, Access rows) throws SQLException {
    List<Label> labels = new ArrayList<>(List.of(debt.label()));
    Policy policy = session.readers().gate().policy();
    if (debt.keys() != null && !debt.table().takesAnyRow(policy)) {
      String query = new WrittenKeys(debt.table().table()).labels().text();
      for (String row : rows.run(query, "[" + debt.keys() + "]")) {
        labels.add(debt.label().join(StoredLabel.parse(row).label()));
      }
    }
    if (debt.extent() == Extent.ANY_ROW) {
      labels.addAll(TableLabels.closedBy(debt.table(), debt.label(), policy, rows));
    }
    return labels;
  }

  /** Gives the rises that the rows could not take, and so the whole table must. */
  private static List<Rise> apply(Runner runner, Map<Rise, StringJoiner> rises)
      throws SQLException {
    List<Rise> left = new ArrayList<>();
    for (Map.Entry<Rise, StringJoiner> keys : rises.entrySet()) {
      Rise rise = keys.getKey();
      if (rise.whole
          || !Rechecks.raise(runner, rise.table, rise.label, keys.getValue().toString())) {
        left.add(rise);
      }
    }
    return left;
  }
}
