package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.guard.plan.Mode.Commits;
import dev.pmesh.jdbc.internal.guard.plan.Steps.Way;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Script;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a statement's plan, its entries and the policy into {@link Steps}. It asks no database and
 * records no verdict, and it is the only place that decides which duties a statement has.
 */
public final class Planner {
  private static final Set<String> WRITES = Set.of("insert", "update", "delete", "merge");

  private final Plan plan;
  private final Analysis analysis;
  private final Policy policy;
  private final Footprint.Sources sources;
  private final Mode mode;
  private final Set<Step> duties = EnumSet.noneOf(Step.class);
  private List<Entry> entries;
  private boolean streamed;
  private WriteSql.Form form;

  private Planner(Plan plan, List<Entry> entries, Policy policy, Mode mode) throws SQLException {
    this.plan = plan;
    this.analysis = plan.analysis();
    this.entries = entries;
    this.policy = policy;
    this.mode = mode;
    this.form = mode.commits() == Commits.PIPE ? WriteSql.Form.PIPED : WriteSql.Form.PLAIN;
    requireSupported();
    this.sources = plan.footprint().sources(policy);
  }

  /**
   * Plans a statement, or a batch of one that {@linkplain WritePlan#takesBatches takes} those.
   *
   * @param screened whose rows it reads, if it has the form that consent needs. Else null
   */
  public static Steps steps(
      Plan plan, List<Entry> entries, Policy policy, Mode mode, @Nullable Attribution screened)
      throws SQLException {
    Planner planner = new Planner(plan, entries, policy, mode);
    Attribution attribution = screened == null ? Attribution.UNKNOWN : screened;
    boolean pins = screened == null && policy.consent().isUsed();
    Way way = pins && !planner.namesItsMembers() ? Way.SCREENED : planner.choose();
    if (pins && way != Way.SCREENED) {
      attribution = ConsentFilter.unfiltered(policy, plan, entries, mode);
    }
    return new Steps(
        plan,
        planner.entries,
        policy,
        attribution,
        planner.duties,
        way,
        planner.streamed,
        planner.form);
  }

  private void requireSupported() throws SQLException {
    if (mode.standby() && (plan.writes() || analysis.created() != null)) {
      throw new SQLException("a standby takes no writes", "25006");
    } else if (mode.relayed() && analysis.advisory() && analysis.mayUse("advisory_lock")) {
      throw unsupported("an advisory lock that outlasts the engine's transaction");
    } else if (mode.relayed()
        && analysis.kind() == Kind.COMPOUND
        && !WRITES.containsAll(Script.verbs(plan.bare().text()))) {
      // The engine goes by the verb, and would not ask for its client's label.
      throw unsupported("in the engine, a query with a write inside WITH");
    }
  }

  /** Not with the usual code 0A000, on which HikariCP discards the connection. */
  public static SQLException unsupported(String what) {
    return new SQLFeatureNotSupportedException(what + " is not available under the guard", "42000");
  }

  /** Whether it reads only the rows that it writes, or those of one member whom it names. */
  private boolean namesItsMembers() {
    if (analysis.scans().size() != 1) {
      return analysis.scans().isEmpty();
    }
    Scan scan = analysis.scans().get(0);
    Whose whose = sources.whose().get(plan.footprint().inputs().get(0).table());
    if (whose == null || scan.target()) {
      return true;
    }
    List<Long> pinned = whose.pinned(scan, entries.get(0).values());
    return pinned != null && pinned.size() == 1 && whose.isProbedAlone(scan);
  }

  private Way choose() throws SQLException {
    for (Entry entry : entries) {
      when(!entry.values().namedTypes().isEmpty(), Step.CHECK_TYPES);
    }
    when(analysis.readsClock(), Step.PARSE_ANEW);
    when(!sources.areSwept(), Step.AWAIT_SWEEP);
    when(analysis.skipsLocked(), Step.LABEL_SEEN_LOCKS);
    // No rollback would give a session's lock back.
    when(analysis.skipsLocked() && (plan.writes() || analysis.advisory()), Step.GAIN_LOCK_LABELS);
    if (!mode.standby() || analysis.advisory()) {
      // The high-water label covers a write that reads no other row.
      boolean covered = plan instanceof WritePlan write && write.isRowLocal();
      boolean locks =
          analysis.kind() != Kind.EXPLAIN && (analysis.locking() || mode.serializable());
      when(analysis.advisory() || (locks && !covered), Step.LABEL_LOCKS);
      when(!mode.isAlone(), Step.TRACK_USE, Step.LABEL_HELD_LOCKS);
    }
    return plan instanceof ReadPlan read ? query(read) : write();
  }

  private Way query(ReadPlan read) throws SQLException {
    when(mode.fetchSize() > 0 || mode.permittedRowsOnly() || !read.isKeyed(), Step.GAIN_SOURCES);
    when(mode.standby(), Step.AWAIT_REPLAY);
    when(mode.standby() && !plan.isQueryOfNoTable(), Step.AWAIT_PRIMARY);
    if (analysis.created() != null) {
      return Way.NEW_TABLE;
    } else if (mode.permittedRowsOnly() && analysis.kind() == Kind.SELECT) {
      return Way.PERMITTED_ROWS;
    }
    duties.add(Step.DELIVER);
    Parameters values = entries.get(0).values();
    UniqueLookup unique = read.unique();
    if (read.lookup() != null) {
      return Way.LOOKUP;
    } else if (unique != null && unique.holdsFor(values)) {
      return Way.UNIQUE_LOOKUP;
    }
    long keys = read.keys(values);
    // Each portion of a locking read would give the newest rows, which no probe has seen.
    streamed = mode.streams() && !analysis.locking() && (keys < 0 || keys > mode.fetchSize());
    // A snapshot may be older than the rise that covers the transaction's own rows.
    if (!mode.written() && read.seemsCovered(policy)) {
      return Way.COVERED;
    }
    return !streamed && keys > 0 && read.isKeyed() && !analysis.locking() && read.full().isDue()
        ? Way.FULL_RANGES
        : Way.PROBED;
  }

  private Way write() throws SQLException {
    duties.add(Step.NOTE_GIVEN);
    when(!plan.isBlind(), Step.CHECK_SOURCES, Step.DELIVER);
    when(policy.consent().isUsed(), Step.BLOCK_ERASED, Step.RECHECK_ERASED);
    boolean unnamed = !ErasedMembers.unnamed(policy, plan, entries).isEmpty();
    when(unnamed, Step.WATCH_MEMBERS, Step.CHECK_MEMBERS);
    when(!CopyRecords.due(plan, policy).isEmpty(), Step.RECORD_COPIES);
    if (plan.indirect() != null) {
      when(true, Step.PROBE_INPUTS, Step.EXPECT_INDIRECT, Step.WATCH_INDIRECT, Step.LABEL_INDIRECT);
    }
    if (!(plan instanceof WritePlan write)) {
      return Way.TRANSACTION;
    }
    when(true, Step.CHECK_TABLE, Step.RAISE_HIGH_WATER, Step.NOTE_WRITE, Step.HOLD_ROWS);
    when(true, Step.CONFIRM_NO_CHANGE);
    duties.add(mode.commits() == Commits.PIPE ? Step.COUNT_FLOWS_LATE : Step.COUNT_FLOWS);
    when(!write.isRowLocal(), Step.PROBE_INPUTS);
    when(new Leftovers(write).hideRows(), Step.LABEL_CHOICE);
    when(write.write().choosesKeys() && !write.isRowLocal(), Step.EXPECT_FREE_KEYS);
    when(!write.isSelfLabelled(), Step.CATCH_UP);
    when(!write.isBlind(), Step.READ_TARGET, Step.LABEL_LEFTOVERS);
    when(mode.commits() == Commits.CALLER, Step.KEEP_KEYS);
    if (duties.contains(Step.KEEP_KEYS) || write.hasRisingInputs()) {
      form = form.withKeys(mode.mostKeyBytes());
    }
    Whose whose = write.deletes() ? null : sources.whose().get(write.table());
    if (whose != null) {
      findStrangers(write, whose);
    }
    return mayCommitItself(write) ? Way.SELF_COMMIT : Way.TRANSACTION;
  }

  private void findStrangers(WritePlan write, Whose whose) throws SQLException {
    List<Entry> judged = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      Strangers strangers = Strangers.of(policy, write, entry.values(), entry.members());
      judged.add(entry.with(strangers));
      when(strangers.all() || !write.isRowLocal(), Step.MARK_ROWS);
      form = strangers.some() ? form.sparing(whose) : form;
    }
    entries = judged;
  }

  private boolean mayCommitItself(WritePlan write) {
    for (Step step : duties) {
      if (step.alone == Step.Alone.IMPOSSIBLE) {
        return false;
      }
    }
    // It may be undone and run again, and nothing that waits may come after its last check.
    return mode.isAlone()
        && write.isShort()
        && !analysis.advisory()
        && !write.wastesSequence()
        && !write.table().defers()
        && (entries.size() == 1
            || (write.arrays().endsInTime(entries.size()) && write.table().neighbours().isEmpty()));
  }

  private void when(boolean due, Step... steps) {
    if (due) {
      Collections.addAll(duties, steps);
    }
  }
}
