package dev.pmesh.jdbc;

import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.RestoreToken;
import dev.pmesh.jdbc.internal.store.Standing;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An operator's word on what no program can find out: that a server is its database's primary, and
 * that none of its crashes hid a volume that was rolled back.
 *
 * <p>It has rows served again after a crash that nothing witnessed, and opens the database again
 * after the control plane was restored. What a known restore put on rows stays.
 */
public final class Vouching {
  /** The commits that hold tables' labels, and wait for a standby that is away. */
  private static final String END_WAITS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND wait_event = 'SyncRep'
        AND pid IN (SELECT pid FROM pg_locks
          WHERE relation IN ('pmesh.tables'::regclass, 'pmesh.meanings'::regclass) AND mode = 'RowExclusiveLock')
        AND (query_start < now() - interval '5 s' OR NOT EXISTS (SELECT FROM pg_stat_replication))""";

  private Vouching() {}

  /** Whether a guard has found that the database crashed with no witness. */
  public static boolean isDue(Connection operator) throws SQLException {
    return HighWater.isInDoubt(Access.on(operator));
  }

  /** Whether guards wait for an operator's word, or will once they have looked. */
  public static boolean isDue(Connection operator, Registry registry) throws SQLException {
    Access access = Access.on(operator);
    var token =
        new RestoreToken(
            new Control(registry, () -> Policy.EMPTY), Installation.read(access).name());
    return token.standing(access, List.of()) != Standing.SOUND;
  }

  /**
   * Vouches for a database.
   *
   * @param operator an operator's connection to the primary, in auto-commit mode
   * @param who takes the decision, for the audit
   * @param audit makes a record durable, or throws
   */
  public static void vouch(
      Connection operator, Registry registry, Policy policy, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    state(operator, new Control(registry, () -> policy), who, audit, false);
  }

  /**
   * As {@link #vouch}, for a database that was or may have been rolled back, whole or in part. All
   * rows are read under their table's high-water label from then on.
   */
  public static void admitLoss(
      Connection operator, Registry registry, Policy policy, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    state(operator, new Control(registry, () -> policy), who, audit, true);
  }

  /**
   * Gives a restored control plane back the high-water labels that it lost, by the audit's counts
   * of what was written. Call it before a vouch, as the database may have lost them too.
   *
   * @param counted gives all the flows in the audit, and is asked only after such a restore
   */
  public static void recallWrites(
      Connection operator, Registry registry, Policy policy, Supplier<List<FlowCount>> counted)
      throws SQLException {
    Access access = Access.on(operator);
    var control = new Control(registry, () -> policy);
    String database = Installation.read(access).name();
    if (new RestoreToken(control, database).standing(access) == Standing.FORGOTTEN) {
      new HighWater(control, database).registerWritten(access, counted.get());
    }
  }

  /**
   * Opens a column that a migration filled while nothing could trace it, as {@code ALTER COLUMN ...
   * TYPE} does. It states that the policy's sources for the column cover all that this read.
   *
   * @param column as {@code table.column}
   */
  public static void vouchForColumn(
      Connection operator, String column, Policy policy, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    String database = Installation.read(Access.on(operator)).name();
    if (UntracedColumns.find(operator).stream().noneMatch(due -> due.name().equals(column))) {
      throw new SQLException("no column " + column + " waits to be vouched for", "42703");
    }
    audit.accept(
        decision(
            who,
            database,
            "vouched that the sources of " + column + " cover what a migration filled it with",
            policy));
    UntracedColumns.open(operator, column);
  }

  private static void state(
      Connection operator,
      Control control,
      String who,
      Consumer<AuditEvent> audit,
      boolean rolledBack)
      throws SQLException {
    Access access = Access.on(operator);
    Installation found = Installation.read(access);
    String database = found.name();
    new HighWater(control, database).requireMeanings(access);
    audit.accept(
        decision(
            who,
            database,
            rolledBack
                ? "stated that the database may have been rolled back"
                : "vouched that the database was not rolled back",
            control.policy().get()));
    if (rolledBack) {
      access.run(END_WAITS);
    }
    new RestoreToken(control, database).vouch(access, rolledBack);
    new OpenTables(operator, found, control.policy().get()).noteForgotten(control.registry());
  }

  private static AuditEvent decision(String who, String database, String what, Policy policy) {
    return new AuditEvent(
        AuditEvent.Kind.DECISION, null, who, database, what, policy.version(), "", List.of(), 1);
  }
}
