package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.guard.plan.Footprint.Sources;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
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
 * The rows and keys that a write leaves alone. After {@code DELETE ... WHERE faith <> 'quaker'},
 * they are the Quakers. They take the label of what it read in order to choose.
 */
public record Leftovers(WritePlan plan) {
  /** A column that is read only here has no say in which rows are written. */
  private static final Set<Clause> CHOOSES_NOTHING = Set.of(Clause.SET, Clause.RETURNING);

  /**
   * An update hides its rows from a reader of permitted rows who may not see its label. If all have
   * one first key value, that is an opt-out, which the mode is for. Any other is a choice among the
   * rows.
   */
  boolean hideRows() {
    KeyRange range = plan.range();
    return chooses() && plan.updates() && !(range != null && hasOneValue(range.bounds().get(0)));
  }

  /** Whether it may move a row to any key, by what no lookup of that has the label for. */
  public boolean mayBeAnywhere(Policy policy, Parameters parameters) throws SQLException {
    return mayMove(parameters) && readsMoreThanALookup(policy);
  }

  /** The label that rows must take, if any. A row's own has no say in the fate of another. */
  public @Nullable Label ofRows(Policy policy, RowLabels rows, boolean moves) throws SQLException {
    if (!chooses() && !moves) {
      return null;
    }
    Label grounds =
        ofOtherInputs(policy, rows).join(plan.table().source(policy, choosingColumns()));
    return unlessCovered(policy, moves ? grounds.join(ofOwnRows(policy, rows)) : grounds);
  }

  /** Whether a write that reads no other row has none to label. */
  public boolean areNone(Policy policy) throws SQLException {
    return !plan.write().choosesKeys()
        && ofRows(policy, new RowLabels(plan.footprint()), false) == null;
  }

  /** What the policy alone gives the other inputs, unless a secret may have had the write run. */
  public Label certain(Policy policy, Label zone) throws SQLException {
    Label label = Label.PUBLIC;
    for (int i = 0;
        unlessCovered(policy, zone) == null && i < plan.footprint().inputs().size();
        i++) {
      Input input = plan.footprint().inputs().get(i);
      if (i != plan.target()) {
        label = label.join(input.table().source(policy, input.columns()));
        label = label.join(input.table().source(policy).orElse(Label.PUBLIC));
      }
    }
    return label;
  }

  /** The label that {@code FreeKeys} must take, if any. */
  public @Nullable Label ofFreeKeys(Policy policy, RowLabels rows) throws SQLException {
    if (!plan.write().choosesKeys()) {
      return null;
    }
    Label grounds = ofOtherInputs(policy, rows);
    boolean meetsRows =
        plan.write().onConflict() != OnConflict.FAIL && !plan.write().conflictOnKey();
    return unlessCovered(policy, meetsRows ? grounds.join(ofOwnRows(policy, rows)) : grounds);
  }

  /** Null if every read of the table has it. */
  private @Nullable Label unlessCovered(Policy policy, Label label) {
    return plan.whole().held(policy, Label.PUBLIC).covers(label) ? null : label;
  }

  /** Joins the guard's first parameter into the rows in range, and gives a listing of {@code w}. */
  public Sql raise(KeyRange range, String listing) {
    Relation table = plan.table().relation();
    String key = String.join(", ", table.primaryKey().stream().map(Sql::quote).toList());
    return Sql.concat(
        "WITH w AS (",
        WrittenKeys.raising(table, Sql.concat(" WHERE ", range.predicate("r"))),
        " RETURNING " + key + ") SELECT " + listing + ", count(*) FROM w");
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
    KeyRange range = plan.range();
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

  public static boolean hasOneValue(KeyRange.Bound bound) {
    return bound.values() instanceof KeyRange.OneOf listed && listed.values().size() == 1;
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
    KeyRange range = plan.range();
    if (range != null) {
      range.bounds().stream()
          .filter(Leftovers::hasOneValue)
          .forEach(b -> columns.remove(b.column()));
    }
    return columns;
  }
}
