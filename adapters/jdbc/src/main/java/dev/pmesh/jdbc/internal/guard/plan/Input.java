package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Sql;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * One table's influence on a statement.
 *
 * @param store the table as a destination: it must itself be allowed to hold what is read from it
 * @param range the rows that matter, or null if all do
 * @param probed false if only the rows that the statement itself inserts matter
 */
public record Input(
    Table table,
    Target store,
    Collection<String> columns,
    @Nullable KeyRange range,
    boolean probed) {

  /** The same with more columns. */
  public Input with(Collection<String> more) {
    return new Input(
        table, store, ImmutableSet.copyOf(Iterables.concat(columns, more)), range, probed);
  }

  /** The query for the table's rows in range, as {@code r}, from its FROM on. */
  public Sql rows() {
    Sql.Builder rows = Sql.builder().add(" FROM " + table.relation().sqlName() + " r");
    return (range == null ? rows : rows.add(" WHERE ").add(range.predicate("r"))).build();
  }

  /** An expression for the joined label of those rows, present and deleted. */
  Sql label() {
    if (!probed) {
      return Sql.of("'-'");
    }
    if (range == null) {
      return Sql.of("(SELECT high_water FROM pmesh.tables WHERE id = " + table.id() + ")");
    }
    Tombstones tombstones = new Tombstones(table);
    if (range.isSingleRow(table.relation())) {
      return Sql.concat(
          "coalesce((SELECT r." + StoredLabel.COLUMN + " || ',' || ",
          tombstones.beyond("r"),
          rows(),
          "), ",
          tombstones.beyond(range, "false"),
          ")");
    }
    return Sql.concat(
        "((SELECT coalesce(string_agg(DISTINCT l, ','), '-') FROM (SELECT r.",
        StoredLabel.COLUMN + " l",
        rows(),
        " UNION ALL ",
        buried(),
        ") k) || ',' || " + floor() + ")");
  }

  /**
   * An expression for the table's floor. The guard's copy is not enough: a transaction that already
   * has its locks keeps its plans, and so does not notice that the stamp has changed.
   */
  public String floor() {
    return "(SELECT floor FROM pmesh.tables WHERE id = " + table.id() + ")";
  }

  /** What every read of a row with some label carries. */
  public Label held(Policy policy, Label row) {
    return row.join(table.source(policy).orElse(Label.PUBLIC)).join(table.floor().label());
  }

  /** Whether a row of the table may have some label, maybe only observed. Nothing is audited. */
  public boolean mayHold(Policy policy, Label row) {
    Destination destination = store.under(policy);
    return destination.carrier()
        || destination.letsThrough(Whose.nobodys(policy, held(policy, row)));
  }

  /** Whether no label can keep a row from being written, as it goes only to checked readers. */
  public boolean takesAnyRow(Policy policy) {
    return store.under(policy).carrier() && table.capture().columns(table).isEmpty();
  }

  /**
   * False if the table is open, and the policy's sink for its clients does not admit such a row.
   * Also if its changes may be captured, which takes a check of its own.
   */
  public boolean suitsOpenSink(Policy policy, Label row) {
    if (table.mayBeCaptured()) {
      return false;
    }
    String sink = table.openTo();
    return sink == null
        || Exits.entry(policy, sink).isEmpty()
        || policy.destination(sink).asExit().letsThrough(Whose.nobodys(policy, held(policy, row)));
  }

  /** A query for the labels of the tombstones in range. */
  private Sql buried() {
    return Sql.concat("SELECT label", new Tombstones(table).in(range));
  }
}
