package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.Write.OnConflict;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An INSERT, UPDATE or DELETE: which rows it depends on, and what their label is made of. */
public final class WritePlan extends Plan {
  private final Write write;
  private final Input whole;
  private final int target;
  private final @Nullable Footprint triggered;
  private final List<Input> written;
  private final boolean rowLocal;
  private final boolean fixedCount;
  private final boolean oneRow;
  private final boolean selfLabelled;
  private final boolean wastesSequence;
  private final WrittenSources sources;
  private final WriteSql sql;
  private final BatchArrays.Maker arrays;
  private volatile boolean risingInputs;
  private volatile @Nullable Ceiling ceiling;

  /**
   * Plans a write.
   *
   * @param whole all of the table that is written
   * @param target the input that is that table, or -1
   * @param triggered its footprint with all that its triggers read, or null if it fires none
   */
  public WritePlan(
      Analysis analysis,
      Footprint footprint,
      Input whole,
      int target,
      @Nullable Footprint triggered,
      @Nullable IndirectWrites indirect) {
    super(analysis, footprint, indirect);
    this.triggered = triggered;
    this.written = Stream.concat(Stream.of(whole), super.written().stream()).toList();
    this.write = Objects.requireNonNull(analysis.write());
    this.whole = whole;
    this.target = target;
    this.sources = new WrittenSources(whole, write);
    boolean mayConflict = inserts() && write.onConflict() != OnConflict.FAIL;
    if (target < 0 && (!inserts() || mayConflict || write.returning())) {
      throw UntraceableException.unsupported("this write");
    }
    rowLocal =
        analysis.scans().stream().allMatch(Scan::target)
            && footprint.views().isEmpty()
            && footprint.inputs().stream().skip(analysis.scans().size()).noneMatch(Input::probed)
            && (!mayConflict || write.conflictOnKey());
    fixedCount =
        inserts() && write.onConflict() != OnConflict.DO_NOTHING && !write.conflictFilter();
    KeyRange range = range();
    oneRow = range != null && range.isSingleRow(write.table());
    selfLabelled = rowLocal && !write.changesKey() && (fixedCount || oneRow);
    wastesSequence = mayConflict && table().advancesSequence(write.columns());
    sql = new WriteSql(this);
    arrays = new BatchArrays.Maker(this);
  }

  WritePlan with(Analysis other, Footprint itsFootprint) {
    return new WritePlan(other, itsFootprint, whole, target, triggered, indirect());
  }

  @Override
  public List<Input> written() {
    return written;
  }

  @Override
  public Footprint reach() {
    return triggered != null ? triggered : super.reach();
  }

  @Override
  public boolean isBlind() {
    return selfLabelled && fixedCount && !write.returning();
  }

  public Input whole() {
    return whole;
  }

  public Table table() {
    return whole.table();
  }

  public Write write() {
    return write;
  }

  public int target() {
    return target;
  }

  public WrittenSources sources() {
    return sources;
  }

  public WriteSql sql() {
    return sql;
  }

  public BatchArrays.Maker arrays() {
    return arrays;
  }

  /** The keys that it may write, or null if they could be any. */
  public @Nullable KeyRange range() {
    return target < 0 ? null : footprint().inputs().get(target).range();
  }

  public boolean inserts() {
    return analysis().kind() == Kind.INSERT;
  }

  boolean deletes() {
    return analysis().kind() == Kind.DELETE;
  }

  public boolean updates() {
    return analysis().kind() == Kind.UPDATE || write.onConflict() == OnConflict.DO_UPDATE;
  }

  boolean isTriggered() {
    return triggered != null;
  }

  /** Whether each row's new content depends on no other row. */
  public boolean isRowLocal() {
    return rowLocal;
  }

  /** Whether the rows that it writes, if any, are the only ones that its result depends on. */
  public boolean isSelfLabelled() {
    return selfLabelled;
  }

  /** Whether it is self-labelled, writes one row at most, and has room for more parameters. */
  public boolean isShort() {
    return selfLabelled && (oneRow || write.flat()) && hasRoom();
  }

  boolean hasRoom() {
    return bare().parameters().size() < Limits.PARAMETERS / 2;
  }

  /** Whether it inserts or upserts one row, or else fails. */
  public boolean appends() {
    return fixedCount && write.flat();
  }

  /** Whether neither it nor its triggers read or write any row but those that it labels. */
  public boolean reachesOnlyItsRows() {
    return selfLabelled
        && written.size() == 1
        && reach().inputs().stream().skip(footprint().inputs().size()).noneMatch(Input::probed);
  }

  /** Whether many entries can share one run of its steps, as none has a probe of its own. */
  public boolean takesBatches() {
    return selfLabelled && indirect() == null && width() == 0 && !analysis().advisory();
  }

  /** Whether a try that is undone for the row that it met would use up values of a sequence. */
  boolean wastesSequence() {
    return wastesSequence;
  }

  /** Whether an input's label has ever risen during a run, so that runs should list their keys. */
  boolean hasRisingInputs() {
    return risingInputs;
  }

  public void noteRisingInputs() {
    risingInputs = canCatchUp();
  }

  /** Whether its rows can be raised afterwards. Without a key, that would change their names. */
  public boolean canCatchUp() {
    return !write.table().primaryKey().isEmpty();
  }

  /** The label that its rows get from a writer, and from the other rows that it reads. */
  public Label labelFrom(Policy policy, Label writer) throws SQLException {
    return writer.join(footprint().sources(policy).columns());
  }

  /** What the table must be allowed to hold, for a written row to have a label. */
  public Label held(Policy policy, Label row) throws SQLException {
    return row.join(sources.under(policy).held());
  }

  public Ceiling ceiling(Target service, Policy policy) throws SQLException {
    Ceiling known = ceiling;
    Label highWater = table().highWater();
    if (known == null || !known.isFor(policy, highWater)) {
      known = new Ceiling(service, policy, this, highWater);
      ceiling = known;
    }
    return known;
  }
}
