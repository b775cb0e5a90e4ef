package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.sql.Analysis.Kind;
import java.sql.SQLException;

/** Hands a statement that touches data to whatever runs its kind. */
record Execution(Session session, Plans plans, boolean permittedRowsOnly) {

  Outcome run(Plan plan, Parameters parameters) throws SQLException {
    return plan.analysis().skipsLocked()
        ? new SeenLocks(session, plans, plan).around(() -> readOrWrite(plan, parameters))
        : readOrWrite(plan, parameters);
  }

  private Outcome readOrWrite(Plan plan, Parameters parameters) throws SQLException {
    if (plan instanceof ReadPlan read) {
      return read(read, parameters);
    }
    session.requirePrimary();
    session.transaction().conflicts().expect(session.runner(), plans, plan, parameters);
    return CopyRecords.around(session, plan, () -> writeWithEffects(plan, parameters));
  }

  private Outcome writeWithEffects(Plan plan, Parameters parameters) throws SQLException {
    Ripples ripples = plan.ripples();
    if (ripples == null) {
      return write(plan, parameters);
    } else if (!plan.isBlind()) {
      session.checkAhead(plans, plan.footprint());
    }
    return ripples.around(session, plans, plan, parameters, () -> write(plan, parameters));
  }

  private Outcome write(Plan plan, Parameters parameters) throws SQLException {
    return ErasedRows.around(
        session,
        plan,
        parameters,
        () ->
            plan instanceof WritePlan write
                ? new Writes(session, session.runner(), plans, write).run(parameters)
                : ((CompoundPlan) plan).run(session, parameters));
  }

  private Outcome read(ReadPlan plan, Parameters parameters) throws SQLException {
    Gate gate = session.readers().gate();
    Runner runner = session.runner();
    Conflicts conflicts = session.transaction().conflicts();
    if (runner.fetchSize > 0 || permittedRowsOnly || !plan.isKeyed()) {
      gate.zone().join(session.checkAhead(plans, plan.footprint()), plan.footprint().origin());
    } else {
      plan.footprint().sources(gate.policy());
    }
    session.awaitReplay(plans);
    if (!session.isOnStandby() || plan.analysis().advisory()) {
      conflicts.expect(runner, plans, plan, parameters);
    }
    if (plan.analysis().created() != null) {
      session.requirePrimary();
      return new TableCreation(session, runner, plans, plan, parameters).run();
    }
    Outcome outcome =
        permittedRowsOnly && plan.analysis().kind() == Kind.SELECT
            ? new PermittedRows(session, runner, plan, parameters).run()
            : new Reads(session, runner, plan, parameters).run();
    conflicts.labelHeldLocks(plans, plan);
    if (!plan.isQueryOfNoTable()) {
      session.awaitPrimary(plans);
    }
    return outcome;
  }
}
