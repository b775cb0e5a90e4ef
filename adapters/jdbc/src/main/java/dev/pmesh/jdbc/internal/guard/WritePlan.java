package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.Write.OnConflict;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT, UPDATE or DELETE, rewritten to keep labels and tombstones in the same statement. It
 * takes one parameter of the guard's: the label to write.
 */
final class WritePlan implements Plan {
  /** The longest label that a batch's result has room for. */
  static final int BATCH_LABEL_LENGTH = 62;

  static final Sql LABEL = Sql.of("?::text", -1);

  private static final Sql SET_LABEL = Sql.of("SELECT set_config('pmesh.label', ?, true)", -1);
  private static final Sql LABEL_AS_SET = Sql.of("nullif(current_setting('pmesh.label'), '')");
  private static final Sql EXCLUDED = Sql.of("excluded." + StoredLabel.COLUMN);

  private final Analysis analysis;
  private final Write write;
  private final Footprint footprint;
  private final Input whole;
  private final int target;
  private final @Nullable Footprint triggered;
  private final @Nullable Ripples ripples;
  private final List<Input> written;
  private final boolean rowLocal;
  private final boolean fixedCount;
  private final boolean oneRow;
  private final boolean selfLabelled;

  /** Whether it sees to its rows' tombstones all at once, which only {@link #counted} forms do. */
  private final boolean inBulk;

  private final Supplier<Sql> labelled;
  private final Supplier<Sql> batched;
  private final Supplier<Sql> counted;
  private final Supplier<Sql> keyed;
  private final Supplier<Sql> tracked;
  private final Supplier<Sql> batchedAndTracked;
  private final Supplier<Combination> combination;
  private final Supplier<ShortPlan> shortPlan;
  private volatile boolean risingInputs;
  private final WrittenSources sources;

  /**
   * Plans a write.
   *
   * @param whole all of the table that is written
   * @param target the input that is that table, or -1
   * @param triggered its footprint with all that its triggers read, or null if it fires none
   */
  WritePlan(
      Analysis analysis,
      Footprint footprint,
      Input whole,
      int target,
      @Nullable Footprint triggered,
      @Nullable Ripples ripples) {
    this.triggered = triggered;
    this.ripples = ripples;
    this.written = Stream.concat(Stream.of(whole), Plan.super.written().stream()).toList();
    this.analysis = analysis;
    this.write = Objects.requireNonNull(analysis.write());
    this.footprint = footprint;
    this.whole = whole;
    this.target = target;
    this.sources = new WrittenSources(whole, write);
    boolean inserts = analysis.kind() == Kind.INSERT;
    boolean mayConflict = inserts && write.onConflict() != OnConflict.FAIL;
    if (target < 0 && (!inserts || mayConflict || write.returning())) {
      throw UntraceableException.unsupported("this write");
    }
    rowLocal =
        analysis.scans().stream().allMatch(Scan::target)
            && footprint.views().isEmpty()
            && footprint.inputs().stream().skip(analysis.scans().size()).noneMatch(Input::probed)
            && (!mayConflict || write.conflictOnKey());
    fixedCount = inserts && write.onConflict() != OnConflict.DO_NOTHING && !write.conflictFilter();
    KeyRange range = target < 0 ? null : footprint.inputs().get(target).range();
    oneRow = range != null && range.isSingleRow(write.table());
    selfLabelled = rowLocal && !write.changesKey() && (fixedCount || oneRow);
    inBulk =
        !selfLabelled
            && !write.returning()
            && (deletes() || (inserts && !mayConflict))
            && !write.table().primaryKey().isEmpty()
            && analysis.render(Rewrite.NONE).parameters().size() < Limits.PARAMETERS / 2;
    labelled = Suppliers.memoize(() -> render("", Rewrite.NONE));
    // The driver pipelines a batch only if its results have a fixed size, as this type has.
    batched = Suppliers.memoize(() -> render("::name", Rewrite.NONE));
    combination = Suppliers.memoize(() -> new Combination(this));
    shortPlan = Suppliers.memoize(() -> new ShortPlan(this));
    counted = Suppliers.memoize(() -> counted(labelled(), " FROM w"));
    keyed = Suppliers.memoize(() -> track(false));
    String keys = ", string_agg(" + WrittenKeys.COLUMN + ", ',') FROM w";
    tracked = Suppliers.memoize(() -> selfLabelled ? keyed.get() : counted(keyed.get(), keys));
    batchedAndTracked = Suppliers.memoize(() -> track(true));
  }

  private Sql counted(Sql statement, String rest) {
    return write.returning()
        ? statement
        : Sql.concat("WITH w (label) AS (", statement, ") SELECT count(*), ", summary(), rest);
  }

  private Sql summary() {
    if (!inBulk) {
      return Sql.of(target < 0 || isBlind() ? "string_agg(DISTINCT label, ';')" : "NULL");
    }
    return deletes()
        ? new Tombstones(table()).buryAll(LABEL)
        : Sql.of(
            ("concat_ws(';', ?::text, string_agg(DISTINCT label, ';') FILTER (WHERE label <> ?::text),"
                    + " CASE WHEN pmesh.outranks(%1$d, ?::text) THEN pmesh.still_outranks(%1$d, ?::text) END)")
                .formatted(table().id()),
            -1,
            -1,
            -1,
            -1);
  }

  private Sql track(boolean batch) {
    WrittenKeys keys = new WrittenKeys(table());
    boolean moves = write.changesKey() || (updates() && keys.byPlace());
    return render(
        (batch ? "::name, " : ", ") + keys.returned(write.alias(), moves, batch),
        Rewrite.NONE,
        label -> moves ? keys.noteFormer(write.alias(), label) : label);
  }

  @Override
  public Analysis analysis() {
    return analysis;
  }

  @Override
  public Footprint footprint() {
    return footprint;
  }

  @Override
  public @Nullable Ripples ripples() {
    return ripples;
  }

  @Override
  public List<Input> written() {
    return written;
  }

  WritePlan with(Analysis other, Footprint itsFootprint) {
    return new WritePlan(other, itsFootprint, whole, target, triggered, ripples);
  }

  boolean isTriggered() {
    return triggered != null;
  }

  @Override
  public Footprint reach() {
    return triggered != null ? triggered : Plan.super.reach();
  }

  /** Whether neither it nor its triggers read or write any row but those that it labels. */
  boolean reachesOnlyItsRows() {
    return selfLabelled
        && written.size() == 1
        && reach().inputs().stream().skip(footprint.inputs().size()).noneMatch(Input::probed);
  }

  /** Whether the guard has more to do around each run of it. */
  boolean isAttended() {
    return ripples != null || analysis.skipsLocked() || analysis.advisory();
  }

  Input whole() {
    return whole;
  }

  Table table() {
    return whole.table();
  }

  Write write() {
    return write;
  }

  int target() {
    return target;
  }

  /**
   * The sources of the columns that it gives values to, as far as the table may hold each.
   *
   * @throws SQLException if the policy has yet to classify one
   */
  Label writtenSources(Policy policy) throws SQLException {
    return sources.ofColumns(policy);
  }

  Label givenSources(Policy policy, Parameters parameters) throws SQLException {
    return sources.ofValues(policy, parameters);
  }

  /** Whether each row's new content depends on no other row. */
  boolean isRowLocal() {
    return rowLocal;
  }

  /** Whether the rows that it writes, if any, are the only ones that its result depends on. */
  boolean isSelfLabelled() {
    return selfLabelled;
  }

  /** Whether it is known to write one row at most. */
  boolean writesOneRow() {
    return oneRow || write.flat();
  }

  @Override
  public boolean isBlind() {
    return selfLabelled && fixedCount && !write.returning();
  }

  /** Returns each written row's label, after the caller's columns. */
  Sql labelled() {
    return labelled.get();
  }

  /** Like {@link #labelled}, with labels cut short one past {@link #BATCH_LABEL_LENGTH}. */
  Sql batched(boolean tracked) {
    return (tracked ? batchedAndTracked : batched).get();
  }

  /**
   * Like {@link #labelled} if it is self-labelled, else {@link #counted}, with {@link WrittenKeys}.
   */
  Sql tracked() {
    return tracked.get();
  }

  /**
   * Like {@link #counted}, with {@link WrittenKeys} unless they take more than so many bytes. The
   * labels are there for a blind write too.
   */
  Sql trackedUpTo(long bytes) {
    return counted(
        keyed.get(),
        ", CASE WHEN sum(octet_length(%1$s) + 1) <= %2$d THEN (SELECT string_agg(%1$s, ',') FROM w) END FROM w"
            .formatted(WrittenKeys.COLUMN, bytes));
  }

  /**
   * Gives the rows if the caller asked for any. Else gives the count, and the rows' distinct
   * labels, between semicolons, if no probe would find them.
   */
  Sql counted() {
    return counted.get();
  }

  /** Whether an input's label has ever risen during a run, so that runs should list their keys. */
  boolean hasRisingInputs() {
    return risingInputs;
  }

  void noteRisingInputs() {
    risingInputs = canCatchUp();
  }

  /** Whether its rows can be raised afterwards. Without a key, that would change their names. */
  boolean canCatchUp() {
    return !new WrittenKeys(table()).byPlace();
  }

  Combination combination() {
    return combination.get();
  }

  ShortPlan shortPlan() {
    return shortPlan.get();
  }

  /** The label that its rows get from a writer, if it reads no other rows. */
  Label labelFrom(Policy policy, Label writer) throws SQLException {
    return writer.join(footprint.sources(policy).columns());
  }

  /** What the table must be allowed to hold, for a written row to have a label. */
  Label held(Policy policy, Label row) throws SQLException {
    return row.join(sources.under(policy).held());
  }

  /** Counts the flow from a row's other columns into those that are written. */
  void countOwnRows(Gate gate, Label label) {
    if (target >= 0) {
      footprint.origins(gate).count(target, whole.store(), label);
    }
  }

  /** Whether a try that is undone for the row that it met would use up values of a sequence. */
  boolean wastesSequence() {
    return write.onConflict() != OnConflict.FAIL && table().advancesSequence(write.columns());
  }

  boolean deletes() {
    return analysis.kind() == Kind.DELETE;
  }

  boolean updates() {
    return analysis.kind() == Kind.UPDATE || write.onConflict() == OnConflict.DO_UPDATE;
  }

  /** The statement, with the parameters and the entries that {@code source} gives. */
  Sql render(String cast, Rewrite source) {
    return render(cast, source, UnaryOperator.identity());
  }

  /** Call in the transaction, before one of this plan's statements runs. */
  static void passLabel(Runner runner, Sql statement, String label) throws SQLException {
    if (!takesLabel(statement)) {
      runner.runOwn(SET_LABEL, label);
    }
  }

  /** False if the caller's parameters leave no room for the label, so that it is a setting. */
  static boolean takesLabel(Sql statement) {
    return statement.parameters().containsAll(LABEL.parameters());
  }

  private Sql render(String cast, Rewrite source, UnaryOperator<Sql> set) {
    Sql sql = render(cast, source, set, LABEL);
    return sql.parameters().size() <= Limits.PARAMETERS
        ? sql
        : render(cast, source, set, LABEL_AS_SET);
  }

  private Sql render(String cast, Rewrite source, UnaryOperator<Sql> set, Sql incoming) {
    return render(source, set, incoming, label -> Sql.concat(label, cast));
  }

  /**
   * The statement in any form.
   *
   * @param set makes the value for the label in a SET clause
   * @param unchecked the label to write
   * @param returned makes the guard's columns from a row's label
   */
  Sql render(Rewrite source, UnaryOperator<Sql> set, Sql unchecked, UnaryOperator<Sql> returned) {
    // A trigger that has been replaced could skip the row, and with it the check in RETURNING.
    Sql incoming =
        isTriggered()
            ? Sql.concat("coalesce(" + footprint.check() + ", ", unchecked, ")")
            : unchecked;
    String own = write.alias() + "." + StoredLabel.COLUMN;
    Sql given = analysis.kind() == Kind.INSERT ? EXCLUDED : incoming;
    String join = analysis.kind() == Kind.INSERT ? "pmesh.upserted(" : "pmesh.joined(";
    Sql raised = Sql.concat(join + own + ", ", given, ")");
    Tombstones tombstones = new Tombstones(table());
    Sql buried =
        deletes() ? tombstones.bury(write.alias(), given) : tombstones.move(write.alias(), given);
    Sql label = !deletes() ? revived(own) : inBulk ? Sql.of(own) : buried;
    Sql more = deletes() && inBulk ? tombstones.toBury(write.alias()) : Sql.of("");
    if (selfLabelled && !isBlind()) {
      // No probe follows, so this is all that a read of the row would find.
      label = Sql.concat(label, " || ',' || ", tombstones.beyondNow(write.alias()));
    }
    Sql result =
        returned.apply(Sql.concat("coalesce(" + footprint.check() + ", ", label, ")", more));
    return analysis.render(
        new Rewrite() {
          @Override
          public Sql parameter(int number) {
            return source.parameter(number);
          }

          @Override
          public @Nullable Sql rowFilter(Scan scan) {
            return source.rowFilter(scan);
          }

          @Override
          public @Nullable Sql entries() {
            return source.entries();
          }

          @Override
          public List<Assignment> inserted() {
            return List.of(new Assignment(StoredLabel.COLUMN, incoming));
          }

          @Override
          public List<Assignment> updated() {
            return List.of(
                new Assignment(
                    StoredLabel.COLUMN, set.apply(write.changesKey() ? buried : raised)));
          }

          @Override
          public List<Sql> appended() {
            return List.of(result);
          }
        });
  }

  /** The row's label, after it has taken in the tombstone of a key that is new to it. */
  private Sql revived(String own) {
    boolean keyless = write.table().primaryKey().isEmpty();
    boolean mayMove = write.changesKey() && (write.newKey() == null || !write.newKey().isEmpty());
    if (keyless || (analysis.kind() == Kind.UPDATE && !mayMove)) {
      return Sql.of(own);
    }
    Sql revived = new Tombstones(table()).revive(write.alias());
    if (inBulk) {
      return Sql.concat(
          "CASE WHEN (SELECT pmesh.outranks(" + table().id() + ", ",
          LABEL,
          ")) THEN " + own + " ELSE ",
          revived,
          " END");
    }
    KeyRange range = oneRow ? footprint.inputs().get(target).range() : null;
    if (analysis.kind() == Kind.UPDATE && range != null) {
      // A row that still has the one key that was asked for has not moved.
      return Sql.concat(
          "CASE WHEN ", range.predicate(write.alias()), " THEN " + own + " ELSE ", revived, " END");
    }
    if (write.onConflict() != OnConflict.DO_UPDATE || mayMove) {
      return revived;
    }
    // An upsert leaves its lock on the rows that it updates, and those have no tombstone to take.
    return Sql.concat(
        "CASE WHEN " + write.alias() + ".xmax = 0 THEN ", revived, " ELSE " + own + " END");
  }
}
