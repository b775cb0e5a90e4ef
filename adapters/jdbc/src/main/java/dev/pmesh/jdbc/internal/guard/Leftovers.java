package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.Footprint.Sources;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write.OnConflict;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Labels the rows that a write leaves alone. After {@code DELETE ... WHERE faith <> 'quaker'}, they
 * are the Quakers.
 */
record Leftovers(Session session, Runner runner, Plans plans, WritePlan plan) {
  /** A column that is read only here has no say in which rows are written. */
  private static final Set<Clause> CHOOSES_NOTHING = Set.of(Clause.SET, Clause.RETURNING);

  /**
   * Call before a write under a label. An update hides its rows from a reader of permitted rows who
   * may not see that label. If all have one first key value, that is an opt-out, which the mode is
   * for. Any other is a choice among the rows.
   */
  void expect(Label label) throws SQLException {
    if (chooses() && plan.updates() && !hasOneSubject()) {
      session
          .database()
          .choices()
          .raise(session.beside(), plans.schema(), plan.table(), label.anonymous());
    }
  }

  /**
   * Call before a write that reads other rows, and again once their labels are final.
   *
   * @param done what an earlier call gave
   */
  @CanIgnoreReturnValue
  Label expectFreeKeys(RowLabels rows, Parameters parameters, Label done) throws SQLException {
    if (!plan.write().choosesKeys()) {
      return done;
    }
    Policy policy = session.readers().gate().policy();
    Label grounds = ofFreeKeys(policy, rows);
    if (!done.covers(grounds) && !everyReadHas(policy, grounds)) {
      freeKeys(parameters)
          .expect(session.beside(), plans.schema().stamp(), grounds, certain(policy));
    }
    return grounds;
  }

  /**
   * Call after a write that may have left rows in its range alone. They take the label of what it
   * read in order to choose. With no range that is every row, so the table takes it.
   *
   * @param rows the labels of the statement's inputs
   * @param held what a row that it writes holds at least
   */
  void label(RowLabels rows, Parameters parameters, Label held) throws SQLException {
    Policy policy = session.readers().gate().policy();
    if (plan.write().choosesKeys()) {
      labelFreeKeys(policy, rows, parameters, held);
    }
    boolean moves = mayMove(parameters) && readsMoreThanALookup(policy);
    if (!chooses() && !moves) {
      return;
    }
    Table table = plan.table();
    Label grounds =
        moves ? grounds(policy, rows).join(ofOwnRows(policy, rows)) : grounds(policy, rows);
    if (everyReadHas(policy, grounds)) {
      return;
    }
    // A row could have moved to any key.
    KeyRange range = moves ? null : range();
    Transaction transaction = session.transaction();
    // There is no transaction if a write of one key met no row, and committed by itself.
    transaction.atomically(
        () -> {
          boolean raised =
              range != null
                  && Rechecks.pass(
                      runner,
                      table,
                      () -> leaveToCaller(held, grounds, raise(range, parameters, grounds)));
          if (!raised) {
            new TableLabels(session, plans, plan.whole()).raiseFloor(grounds);
            leaveToCaller(held, grounds, null);
          }
          return raised;
        });
  }

  /** Whether a write that reads no other row has nothing to {@link #label}. */
  boolean areNone() throws SQLException {
    Policy policy = session.readers().gate().policy();
    return !plan.write().choosesKeys()
        && (!chooses() || everyReadHas(policy, grounds(policy, new RowLabels(plan.footprint()))));
  }

  private void labelFreeKeys(Policy policy, RowLabels rows, Parameters parameters, Label held)
      throws SQLException {
    Label grounds = ofFreeKeys(policy, rows);
    if (!everyReadHas(policy, grounds)) {
      leaveToCaller(held, grounds, freeKeys(parameters).label(grounds, listing("k")));
    }
  }

  /** What the policy alone gives the other inputs, unless a secret may have had the write run. */
  private Label certain(Policy policy) throws SQLException {
    Label zone = session.readers().gate().zone().label();
    Label label = Label.PUBLIC;
    for (int i = 0; everyReadHas(policy, zone) && i < plan.footprint().inputs().size(); i++) {
      Input input = plan.footprint().inputs().get(i);
      if (i != plan.target()) {
        label = label.join(input.table().source(policy, input.columns()));
        label = label.join(input.table().source(policy).orElse(Label.PUBLIC));
      }
    }
    return label;
  }

  private Label ofFreeKeys(Policy policy, RowLabels rows) throws SQLException {
    Label grounds = ofOtherInputs(policy, rows);
    return plan.write().onConflict() != OnConflict.FAIL && !plan.write().conflictOnKey()
        ? grounds.join(ofOwnRows(policy, rows))
        : grounds;
  }

  private FreeKeys freeKeys(Parameters parameters) {
    // With no table to read, only VALUES can have listed the keys.
    boolean given = plan.analysis().scans().stream().allMatch(Scan::target);
    return new FreeKeys(runner, plan.table(), parameters, plan.write().candidates(), given);
  }

  /** Only a rollback of the caller's needs the keys. */
  private String listing(String alias) throws SQLException {
    Transaction transaction = session.transaction();
    return transaction.isCallers()
        ? new WrittenKeys(plan.table()).listing(alias, transaction.mostKeyBytes())
        : "''";
  }

  private void leaveToCaller(Label held, Label grounds, @Nullable String keys) throws SQLException {
    if (session.transaction().isCallers()) {
      Gate gate = session.readers().gate();
      Label covered = plan.whole().held(gate.policy(), held);
      session.transaction().decision().leftAlone(plan.whole(), covered, gate.zone(), grounds, keys);
    }
  }

  private boolean everyReadHas(Policy policy, Label label) {
    return plan.whole().held(policy, Label.PUBLIC).covers(label);
  }

  private @Nullable String raise(KeyRange range, Parameters parameters, Label grounds)
      throws SQLException {
    Sql label = Sql.of("?::text", -1);
    List<String> key = plan.table().relation().primaryKey().stream().map(Sql::quote).toList();
    String own = "r." + StoredLabel.COLUMN;
    Sql update =
        Sql.concat(
            "WITH w AS (UPDATE "
                + plan.table().relation().sqlName()
                + " r SET "
                + StoredLabel.COLUMN,
            " = pmesh.joined(" + own + ", ",
            label,
            ") WHERE ",
            range.predicate("r"),
            " AND NOT pmesh.covers(" + own + ", ",
            label,
            ") RETURNING "
                + String.join(", ", key)
                + ") SELECT "
                + listing("w")
                + ", count(*) FROM w");
    return Runner.text(runner.run(update, parameters, StoredLabel.text(grounds)).getResultSet());
  }

  /** An insert, and an upsert of given rows with no condition, write whatever the table holds. */
  private boolean chooses() {
    return plan.analysis().kind() != Kind.INSERT
        || (plan.updates()
            && (plan.write().conflictFilter() || plan.footprint().inputs().size() > 1));
  }

  /** Not if each key column is set to the value that the row must have already. */
  private boolean mayMove(Parameters parameters) {
    Map<String, Sql> newKey = plan.write().newKey();
    return newKey == null
        || !newKey.entrySet().stream()
            .allMatch(k -> isFixedTo(k.getKey(), k.getValue(), parameters));
  }

  private boolean isFixedTo(String column, Sql value, Parameters parameters) {
    KeyRange range = range();
    for (KeyRange.Bound bound : range == null ? List.<KeyRange.Bound>of() : range.bounds()) {
      if (bound.column().equals(column) && hasOneValue(bound)) {
        Sql fixed = ((KeyRange.OneOf) bound.values()).values().get(0);
        return fixed.text().equals(value.text())
            && (value.parameters().isEmpty()
                || parameters.areSame(fixed.parameters().get(0), value.parameters().get(0)));
      }
    }
    return false;
  }

  /**
   * Whether it reads what a lookup of a key that it left free has no label for. That may use only
   * the first key column, and so lack the sources of the others.
   */
  private boolean readsMoreThanALookup(Policy policy) throws SQLException {
    Table table = plan.table();
    List<String> key = table.relation().primaryKey();
    List<String> read = readBeforeWriting();
    if (plan.footprint().inputs().size() > 1
        || !plan.footprint().views().isEmpty()
        || !key.containsAll(read)) {
      return true;
    }
    Label ofLookup = table.source(policy, read.stream().filter(key.get(0)::equals).toList());
    return !ofLookup
        .join(table.source(policy).orElse(Label.PUBLIC))
        .covers(table.source(policy, read));
  }

  /** What a move learns from the rows that it meets. */
  private Label ofOwnRows(Policy policy, RowLabels rows) throws SQLException {
    return plan.table()
        .source(policy, readBeforeWriting())
        .join(Strangers.unmarked(rows.get(plan.target()).label()));
  }

  private List<String> readBeforeWriting() {
    return readOutside(Set.of(Clause.RETURNING));
  }

  private boolean hasOneSubject() {
    KeyRange range = range();
    return range != null && hasOneValue(range.bounds().get(0));
  }

  static boolean hasOneValue(KeyRange.Bound bound) {
    return bound.values() instanceof KeyRange.OneOf listed && listed.values().size() == 1;
  }

  /** A row's own label is left out, as it has no say in the fate of another. */
  private Label grounds(Policy policy, RowLabels rows) throws SQLException {
    return ofOtherInputs(policy, rows).join(plan.table().source(policy, choosingColumns()));
  }

  private Label ofOtherInputs(Policy policy, RowLabels rows) throws SQLException {
    Sources sources = plan.footprint().sources(policy);
    Label grounds = sources.views();
    for (int i = 0; i < plan.footprint().inputs().size(); i++) {
      if (i != plan.target()) {
        grounds =
            grounds.join(sources.fixed().get(i)).join(Strangers.unmarked(rows.get(i).label()));
      }
    }
    return grounds;
  }

  /** The columns of the written table that are read in any other clause than these. */
  private List<String> readOutside(Set<Clause> ignored) {
    return plan.analysis().scans().get(plan.target()).uses().entrySet().stream()
        .filter(use -> !ignored.containsAll(use.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A column that has one value in the whole range chooses nothing in it. */
  private List<String> choosingColumns() {
    List<String> columns = new ArrayList<>(readOutside(CHOOSES_NOTHING));
    KeyRange range = range();
    if (range != null) {
      range.bounds().stream()
          .filter(Leftovers::hasOneValue)
          .forEach(b -> columns.remove(b.column()));
    }
    return columns;
  }

  private @Nullable KeyRange range() {
    return plan.footprint().inputs().get(plan.target()).range();
  }
}
