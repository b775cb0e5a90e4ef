package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Attribution;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.IndirectWrites;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.UntraceableException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A server's error may quote any row that it met, so it is a result under high-water labels. */
record Errors(Session session, Plans plans) {
  /** How the source files of PL/pgSQL and the other procedural languages begin. */
  private static final String PROCEDURAL = "pl";

  /** The code under which an error that a function raised is labelled, whatever it says. */
  private static final String RAISED = "P0001";

  /**
   * The server's own of connection, transaction state, rollback, resources, locks and cancellation.
   */
  private static final List<String> ABOUT_NO_ROW = List.of("08", "25", "40", "53", "55P03", "57");

  /** A deadlock, a failure to serialize, and a lock that is not to be had. */
  private static final List<String> CONFLICTS = List.of("40", "55P03");

  /** A timeout or a cancellation. Rows may have slowed the statement, or a lock on one. */
  private static final String CUT_SHORT = "57014";

  /** A broken constraint, and a row or an index's entry that is too large. */
  private static final List<String> OF_WHOLE_ROW = List.of("23", "54");

  /** From PostgreSQL 18 on, RESTRICT has a code of its own. */
  private static final List<String> FOREIGN_KEY = List.of("23503", "23001");

  /** A caller that tries a write again takes these as proof that the first try took effect. */
  private static final List<String> DUPLICATE = List.of("23505", "23P01");

  private static final List<String> NO_ONE_COLUMN = List.of("42702", "42703");

  private static final String NO_SCHEMA = "3F000";

  private static final String TOO_LARGE =
      "a portion of the result is too large; select fewer or shorter values";

  /**
   * The error to throw, with its label joined into the zone.
   *
   * @param plan null for an error at commit
   * @throws SQLException if the plan turns out to be stale
   */
  SQLException labelled(SQLException error, @Nullable Plan plan) throws SQLException {
    ServerErrorMessage sent = fromServer(error);
    String state = String.valueOf(error.getSQLState());
    if (sent == null) {
      if (overflowed(error)) {
        // The driver's text gives the size of rows that no check has seen.
        return new SQLException(TOO_LARGE, "54000");
      }
      if (state.equals(Table.UNCLASSIFIED) || state.equals(Table.EXTENDED)) {
        plans.requireFresh(
            session.access(), plan == null ? List.of() : plan.footprint().relations());
      }
      return error;
    }
    SQLException shown = plan != null && isWrongGuess(state, plan) ? wrongGuess() : error;
    if (plan != null && state.startsWith("22") && !session.hiddenFrom(plan).isEmpty()) {
      // The server may try the caller's conditions on a row before it leaves that out.
      shown = new SQLException("a value in the catalog does not suit this query", state);
    }
    if (plan != null && session.needsNoZone(plan)) {
      return shown;
    }
    if (isRaised(sent)) {
      deliver(RAISED, plan, false);
      return shown;
    }
    if (ABOUT_NO_ROW.stream().anyMatch(state::startsWith)) {
      // Only the detail and the context can quote anything.
      shown = new SQLException(sent.getMessage(), state);
      if (!isConflict(state) && !state.equals(CUT_SHORT)) {
        return shown;
      }
    } else if (state.startsWith("54")) {
      // The detail gives the row's place on disk, which counts writes that were undone.
      shown = new SQLException(sent.getMessage(), state);
    }
    boolean mayHaveWaited =
        plan == null || plan.writes() || plan.analysis().locking() || plan.analysis().advisory();
    deliver(state, plan, isConflict(state) || (state.equals(CUT_SHORT) && mayHaveWaited));
    if (DUPLICATE.contains(state)) {
      session.access().run(Transaction.CONFIRM);
    }
    return shown;
  }

  /** The guard's request to run again. If another transaction caused it, it is a conflict. */
  SQLException labelled(Stop stop, @Nullable Plan plan) throws SQLException {
    SQLException error = stop.giveUp();
    if (stop == Stop.INPUT_ROSE || stop == Stop.IN_THE_WAY) {
      deliver(error.getSQLState(), plan, true);
    }
    return error;
  }

  private void deliver(String state, @Nullable Plan plan, boolean conflict) throws SQLException {
    try {
      if (conflict) {
        session.transaction().conflicts().deliver(plans, plan);
        return;
      }
      Access access = session.access();
      Footprint footprint = footprint(access, plan, state);
      String labels = access.run(footprint.probe().text()).get(0);
      new Clearance(readers(state, plan), footprint, new RowLabels(footprint).addList(labels))
          .deliver();
    } catch (BlockedException blocked) {
      // A block is final, and a consumer would drop its record. The next try may well succeed.
      throw (conflict || state.equals(CUT_SHORT)) && mayEverPass(plan)
          ? session
              .readers()
              .refuse(
                  RefusedException.Reason.CONTENDED, "see 'pmesh why " + blocked.auditId() + "'")
          : blocked;
    } catch (SQLException unlabelled) {
      // What was cancelled must not run again.
      if (Stop.of(unlabelled) == Stop.STALE && !state.equals(CUT_SHORT)) {
        throw unlabelled;
      }
      if (NO_SCHEMA.equals(unlabelled.getSQLState())) {
        throw new SQLException("the database is not enrolled: see 'pmesh sql enrol'", "55000");
      }
      // That it failed may tell of a row, so no ordinary error can stand in.
      boolean waits = Table.UNCLASSIFIED.equals(unlabelled.getSQLState());
      throw session
          .readers()
          .refuse(
              RefusedException.Reason.UNTRACEABLE,
              "the outcome's label is not to be had: "
                  + (waits ? unlabelled.getMessage() : "SQLSTATE " + unlabelled.getSQLState()));
    }
  }

  /** False if its sources alone forbid it, as after a tightening that has had it cancelled. */
  private boolean mayEverPass(@Nullable Plan plan) throws SQLException {
    Policy policy = session.readers().gate().policy();
    return plan == null
        || plan.isBlind()
        || session
            .readers()
            .allow(policy, Whose.nobodys(policy, plan.footprint().sources(policy).all()));
  }

  /**
   * A broken constraint quotes only the statement's own rows, as does a trigger that reads no
   * others. A timeout quotes none.
   */
  private Readers readers(String state, @Nullable Plan plan) {
    boolean ofOwnRow =
        state.equals(RAISED) && plan instanceof WritePlan write && write.reachesOnlyItsRows();
    Readers readers = session.readers();
    return readers.about(
        ofOwnRow || state.startsWith("23")
            ? new Attribution(
                readers.attribution().known(),
                FOREIGN_KEY.contains(state) ? Subjects.NOBODY : Subjects.UNKNOWN)
            : state.equals(CUT_SHORT) ? Attribution.NOBODY : Attribution.UNKNOWN);
  }

  private Footprint footprint(Access access, @Nullable Plan plan, String state)
      throws SQLException {
    List<Input> inputs = new ArrayList<>();
    List<Table> views = List.of();
    Collection<Input> written = plan == null ? session.transaction().tables() : List.of();
    if (plan != null) {
      views = plan.footprint().views();
      for (Input read : plan.reach().inputs()) {
        inputs.add(new Input(read.table(), read.store(), read.columns(), null, true));
      }
      written = plan.written();
    }
    // A broken constraint shows the whole row, and a foreign key tells of the other table. The
    // table's own expressions run on the whole row too, with the values that an update left alone.
    IndirectWrites indirect = plan == null ? null : plan.indirect();
    boolean computed =
        (plan instanceof WritePlan write && write.updates() && write.table().computes())
            || (indirect != null
                && indirect.written().stream().anyMatch(t -> t.table().computes()));
    boolean deferred = plan == null && state.equals(RAISED);
    boolean ofWholeRow = computed || deferred || OF_WHOLE_ROW.stream().anyMatch(state::startsWith);
    for (Input table : ofWholeRow ? written : List.<Input>of()) {
      inputs.add(table);
      for (List<String> name :
          FOREIGN_KEY.contains(state) ? table.table().neighbours() : List.<List<String>>of()) {
        Optional<Table> other = plans.schema().find(access, name.get(0), name.get(1));
        inputs.add(plans.whole(access, other.orElseThrow(Stop.STALE::exception).relation()));
      }
    }
    return new Footprint(inputs, views, plans.schema());
  }

  /** The analysis has bound every other column of a traced statement. */
  private static boolean isWrongGuess(String state, Plan plan) {
    return NO_ONE_COLUMN.contains(state)
        && plan.analysis().kind() != Analysis.Kind.SCHEMA_QUERY
        && plan.analysis().mayUnnest();
  }

  private static SQLException wrongGuess() {
    UntraceableException cause = UntraceableException.unnestedFields("a whole row of a function");
    return new SQLException(cause.getMessage(), cause.sqlState());
  }

  /** Whether a user's function chose its code and its text, so that the code proves nothing. */
  private static boolean isRaised(ServerErrorMessage sent) {
    String where = sent.getWhere();
    return where != null
        && String.valueOf(sent.getFile()).startsWith(PROCEDURAL)
        && !where.lines().findFirst().orElse("").contains(" pmesh.");
  }

  private static boolean isConflict(String state) {
    return CONFLICTS.stream().anyMatch(state::startsWith);
  }

  static boolean overflowed(SQLException error) {
    return Iterables.any(error, e -> String.valueOf(e.getMessage()).contains("maxResultBuffer"));
  }

  private static @Nullable ServerErrorMessage fromServer(SQLException error) {
    for (Throwable cause : error) {
      if (cause instanceof PSQLException e && e.getServerErrorMessage() != null) {
        return e.getServerErrorMessage();
      }
    }
    return null;
  }
}
