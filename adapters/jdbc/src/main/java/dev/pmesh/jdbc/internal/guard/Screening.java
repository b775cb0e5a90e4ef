package dev.pmesh.jdbc.internal.guard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.plan.Admitted;
import dev.pmesh.jdbc.internal.guard.plan.Census;
import dev.pmesh.jdbc.internal.guard.plan.ConsentFilter;
import dev.pmesh.jdbc.internal.guard.plan.Mode;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement in the form that its {@link ConsentFilter} gives it, and has the result's rows
 * say whose they are. See journal/consent-in-sql.md.
 */
final class Screening {
  /** So many members are cheaper to send along than a second try is. */
  private static final int FEW = 2000;

  /** And so many keys are cheaper to look up in the choices. */
  private static final int NARROW = 20_000;

  /** A census of a row costs about as much as to send so many bytes of choices. */
  private static final int ROW_BYTES = 64;

  /** And its round trip as much as so many. */
  private static final int CENSUS_BYTES = 32 << 10;

  /**
   * The most rows to count: at first or for a result that a stranger's choice would end, and ever.
   */
  private static final int SOME_ROWS = 20_000;

  private static final int MOST_ROWS = 1 << 21;

  /** For so many runs after a census that was too large, none is taken. */
  private static final int REST = 7;

  private static final int TRIES = 3;

  private final Session session;
  private final Plans plans;
  private final Plan plan;
  private final Parameters values;
  private final ConsentFilter filter;
  private final Screen screen;
  private final boolean query;

  Screening(Session session, Plans plans, Steps steps, Mode mode) throws SQLException {
    this.session = session;
    this.plans = plans;
    this.plan = steps.plan();
    this.values = steps.values();
    this.query = plan.analysis().kind() == Kind.SELECT;
    List<Target> readers = new ArrayList<>(mode.readers());
    plan.written().forEach(table -> readers.add(table.store()));
    Relation created = plan.analysis().created();
    if (created != null) {
      readers.add(TableCreation.store(session, plans, created));
    }
    this.screen = ConsentFilter.screen(steps.policy(), readers);
    this.filter = new ConsentFilter(steps, screen, mode);
  }

  Outcome run() throws SQLException {
    if (!filter.leavesRowsOut()) {
      return runFiltered();
    }
    UnattributedRows others =
        new UnattributedRows(session, plan, values, filter.sieves(), filter.byRows());
    // A query's own probe tells of marks, and it can run again.
    Outcome outcome = query ? runFiltered() : null;
    SortedSet<Integer> scans =
        others.find(
            outcome != null
                ? rows(outcome).clearance().stored()
                : session.probe(plan.footprint(), values));
    Subjects everybody = scans.isEmpty() ? null : filter.everybody();
    if (everybody != null
        || scans.stream().anyMatch(filter::readsWhole)
        || others.fillACopy(scans)) {
      session.runner().release();
      return session.run(
          plans, plan, values, filter.ofAllRows(everybody != null ? everybody : Subjects.MIXED));
    }
    outcome = outcome != null ? outcome : runFiltered();
    return scans.isEmpty() ? outcome : others.reported(outcome, scans);
  }

  private Outcome runFiltered() throws SQLException {
    if (filter.byRows().isEmpty()) {
      return session.run(plans, filter.form(), values, filter.pinned());
    } else if (!screen.isNeeded()) {
      return attributed(run(filter.form(), List.of(filter.vouchedFor()), Subjects.NOBODY));
    }
    Subjects all = screen.subjects();
    boolean unnamed = filter.mayHoldUnnamedMembers();
    boolean groups = filter.showsGroups();
    // Such a result outlasts a withdrawal, as each row is checked and adds its members to the zone.
    boolean named = query && !unnamed && !groups;
    long refusing = screen.mostExceptions();
    boolean triesFirst = named && refusing > FEW && filter.mayTryFirst(session.runner().maxRows);
    long[] keys = filter.keys(triesFirst ? Math.min(NARROW, refusing) : refusing);
    Outcome tried = keys == null && triesFirst ? withoutTheList() : null;
    if (tried != null) {
      return tried.watching(members(tried));
    }
    Subjects ofRows = named ? Subjects.NOBODY : all;
    Census census = keys == null ? filter.census() : null;
    Filtered run = census == null ? null : counted(census, ofRows);
    if (run == null) {
      run = run(keys != null ? Admitted.among(keys, screen) : Admitted.all(screen), null, ofRows);
    }
    Admitted admitted = run.admitted;
    Outcome outcome = run.outcome;
    if (unnamed || groups) {
      ResultSet rows = rows(outcome).physical();
      GroupMembers ofGroups = groups ? new GroupMembers(rows, plan.width(), admitted) : null;
      return outcome.watching(
          new RowMembers(rows, groups ? 0 : filter.shown(), ofGroups, unnamed ? admitted : null));
    } else if (filter.shown() > 0) {
      return outcome.watching(members(outcome));
    } else if (outcome.rows() != null) {
      Zone zone = session.readers().gate().zone();
      zone.join(Label.PUBLIC.about(all.asBatch()), plan.footprint().origin());
    }
    return outcome;
  }

  /**
   * Runs it for the members that a census finds. Null if they are too many for that to pay, or if
   * another has come in between.
   */
  private @Nullable Filtered counted(Census census, Subjects ofRows) throws SQLException {
    long listed = rowsWorth(Admitted.mostBytesOfAll(screen));
    long most = filter.mayEndAtAnyWithdrawal() ? SOME_ROWS : Math.min(listed, SOME_ROWS);
    if (most == 0 || plan.restFromCensus-- > 0) {
      return null;
    }
    long[] keys = count(census, most);
    if (keys == null && listed > most) {
      most = census.isOfIntegers() ? rowsWorth(Admitted.bytesOfAll(screen)) : listed;
      keys = most > SOME_ROWS ? count(census, most) : null;
    }
    plan.restFromCensus = keys == null ? REST : 0;
    Filtered run = keys == null ? null : unlessUncounted(keys, census, ofRows);
    // Its later portions could meet a newcomer too late to run it again.
    if (keys != null
        && run != null
        && (!session.runner().streams() || hasAll(keys, count(census, most)))) {
      return run;
    }
    session.runner().release();
    return null;
  }

  private static long rowsWorth(long bytes) {
    return bytes < CENSUS_BYTES ? 0 : Math.min(bytes / ROW_BYTES, MOST_ROWS);
  }

  /** Null if it meets a newcomer, which unlike any other error leaves its transaction whole. */
  private @Nullable Filtered unlessUncounted(long[] keys, Census census, Subjects ofRows)
      throws SQLException {
    Work<Filtered> query = () -> run(Admitted.counted(keys, screen), census, ofRows);
    try {
      return session.transaction().isAbsent() ? query.run() : session.transaction().saved(query);
    } catch (SQLException e) {
      if (Admitted.UNCOUNTED.equals(e.getSQLState())) {
        return null;
      }
      session.transaction().reject();
      throw e;
    }
  }

  private long @Nullable [] count(Census census, long most) throws SQLException {
    Sql sql = census.query(plan, filter.isExact());
    ResultSet row = session.runner().run(sql, values, most).getResultSet();
    Array keys = row.next() ? row.getArray(1) : null;
    return keys == null ? null : census.keys((Long[]) keys.getArray());
  }

  private static boolean hasAll(long[] keys, long @Nullable [] others) {
    return others != null
        && Arrays.stream(others).allMatch(key -> Arrays.binarySearch(keys, key) >= 0);
  }

  /** Lets the result show whom the server must leave out. Null if it keeps showing more. */
  private @Nullable Outcome withoutTheList() throws SQLException {
    SortedSet<Long> refused = new TreeSet<>();
    for (int tries = 0; tries < TRIES; tries++) {
      int before = refused.size();
      Outcome outcome = run(Admitted.allBut(Longs.toArray(refused)), null, Subjects.NOBODY).outcome;
      if (session.runner().streams()) {
        return outcome;
      }
      ResultSet rows = rows(outcome).physical();
      for (RowMembers members = members(outcome); rows.next(); ) {
        requireNonNull(members.ofRow()).stream()
            .filter(member -> !screen.admits(member))
            // A hash may look like a padded number.
            .forEach(
                key ->
                    Collections.addAll(
                        refused, key, screen.admitsByDefault() ? Members.unpadded(key) : key));
      }
      rows.beforeFirst();
      if (refused.size() == before) {
        return outcome;
      }
      session.runner().release();
    }
    return null;
  }

  private Outcome attributed(Outcome outcome) throws SQLException {
    ResultSet rows = rows(outcome).physical();
    Policy policy = session.readers().gate().policy();
    Subjects all = Subjects.NOBODY;
    for (RowMembers members = members(outcome); !all.equals(Subjects.MIXED) && rows.next(); ) {
      all = all.join(Whose.subjects(policy, members.ofRow(), Subjects.MIXED));
    }
    rows.beforeFirst();
    rows(outcome).clearance().attribute(filter.with(all));
    return outcome;
  }

  private record Filtered(Admitted admitted, Outcome outcome) {}

  private Filtered run(Admitted admitted, @Nullable Census census, Subjects ofRows)
      throws SQLException {
    Plan form = filter.form(admitted.kind(), census);
    return new Filtered(admitted, run(form, admitted.parameters(), ofRows));
  }

  private Outcome run(Plan form, List<Object> own, Subjects ofRows) throws SQLException {
    Parameters all = values.withOwn(plan.analysis().parameterCount() + 1, own);
    return session.run(plans, form, all, filter.with(ofRows));
  }

  private RowMembers members(Outcome outcome) throws SQLException {
    return new RowMembers(rows(outcome).physical(), filter.shown(), null, null);
  }

  private static Outcome.Rows rows(Outcome outcome) {
    return requireNonNull(outcome.rows());
  }
}
