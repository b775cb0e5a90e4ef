package dev.pmesh.jdbc;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.RestoreToken;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets an operator write past the guard, by declaring a label for each table first. The audit gets
 * a record of that. The declaration holds on the loader's connection and on those that it
 * {@linkplain #admit admits}, until it is {@linkplain #end ended} or that connection is closed.
 */
public final class Loader {
  /** A session is admitted if this setting has the value of {@link #declaration}. */
  public static final String SETTING = Declarations.SETTING;

  private static final int TABLES_NAMED = 20;

  private final Connection operator;
  private final Control control;
  private final String who;
  private final Consumer<AuditEvent> audit;
  private @Nullable String id;

  private record Enrolled(
      String name, String key, String sqlName, int id, Label floor, boolean open) {}

  /** Declares as a service, through an operator's connection in auto-commit mode. */
  public Loader(Connection operator, Enforcer enforcer) {
    this(operator, Control.of(enforcer.gate()), enforcer.service(), enforcer.gate()::record);
  }

  /**
   * Declares as an admin.
   *
   * @param audit makes a record durable, or throws
   */
  public Loader(
      Connection operator,
      Registry registry,
      Policy policy,
      String who,
      Consumer<AuditEvent> audit) {
    this(operator, new Control(registry, () -> policy), who, audit);
  }

  private Loader(Connection operator, Control control, String who, Consumer<AuditEvent> audit) {
    this.operator = operator;
    this.control = control;
    this.who = who;
    this.audit = audit;
  }

  /**
   * Allows a bulk load: inserts of new rows, each with the {@link StoredLabel#text} of its own
   * label in {@link StoredLabel#COLUMN}.
   *
   * @param labels for each enrolled table, a label that covers all its new rows
   */
  public void raise(Map<String, Label> labels) throws SQLException {
    announce(labels, "rows loaded past the guard have at most");
    Declarations.add(operator, declaration(), Declarations.Kind.LOAD, labels);
  }

  /**
   * Allows inserts, updates and deletes. Since which rows they touch may tell a secret too, every
   * read of a table carries its label from now on, until it is {@linkplain Correction corrected}.
   * The label also goes for columns that an admitted session retypes, or fills in a transaction of
   * {@link OperatorSessions}.
   *
   * @param labels for each enrolled table, the label of all that the writes depend on
   */
  public void declare(Map<String, Label> labels) throws SQLException {
    requireAllowed(labels);
    List<Enrolled> tables = announce(labels, "tables written past the guard gain");
    for (Enrolled table : tables) {
      Label label = labels.getOrDefault(table.name, Label.PUBLIC);
      if (!table.floor.covers(label)) {
        // The lock keeps out any statement that was planned under the old floor.
        Locks.briefly(
            operator,
            "LOCK TABLE %s; SELECT pmesh.raise_floor(%s, '%s')"
                .formatted(table.sqlName, table.id, StoredLabel.text(label)));
      }
    }
    Declarations.add(operator, declaration(), Declarations.Kind.WRITE, labels);
  }

  /** As {@link #declare}, if it is no secret which rows are touched. Only those gain the label. */
  public void declareRows(Map<String, Label> labels) throws SQLException {
    requireAllowed(labels);
    announce(labels, "rows written past the guard gain");
    Declarations.add(operator, declaration(), Declarations.Kind.WRITE, labels);
  }

  /**
   * Lets another connection to the database write as declared: behind a pooler, for its
   * transaction.
   */
  public void admit(Connection other) throws SQLException {
    OperatorSessions.set(other, SETTING, declaration());
  }

  /** Ends the declaration. From then on, guards notice if a restore loses what was written. */
  public void end() throws SQLException {
    if (id == null) {
      return;
    }
    // First, as the declaration also covers writes while a table's triggers were off.
    try {
      Scripts.catchUp(operator);
    } finally {
      Declarations.end(operator, id);
    }
    Access access = Access.on(operator);
    new RestoreToken(control, Installation.read(access).name()).cover(access);
  }

  /** Undoes {@link #admit}. */
  public static void dismiss(Connection other) throws SQLException {
    Queries.run(other, "RESET " + SETTING);
  }

  /** The value of {@link #SETTING} that admits another program's session. */
  public String declaration() throws SQLException {
    if (id == null) {
      id = Declarations.id(operator);
    }
    return id;
  }

  /** The names of all enrolled tables. */
  public List<String> tables() throws SQLException {
    return Installation.exists(Access.on(operator))
        ? enrolled().stream().map(Enrolled::name).toList()
        : List.of();
  }

  private void requireAllowed(Map<String, Label> labels) throws SQLException {
    Qualifier database = Qualifier.database(Installation.read(Access.on(operator)).name());
    for (Map.Entry<String, Label> table : labels.entrySet()) {
      requireAllowed(
          control.policy().get().destination(database.name(table.getKey())), table.getValue());
    }
  }

  private static void requireAllowed(Destination place, Label label) throws SQLException {
    if (!Label.PUBLIC.covers(label) && place.check(label) != Verdict.ALLOW) {
      throw new SQLException(place.why(label).text(), "42501");
    }
  }

  /** Records a declaration, has the high-water labels cover it, and gives its tables. */
  @CanIgnoreReturnValue
  private List<Enrolled> announce(Map<String, Label> labels, String claim) throws SQLException {
    Access access = Access.on(operator);
    String database = Installation.read(access).name();
    new RestoreToken(control, database).verify(access);
    // What was done before must not pass for declared.
    Scripts.catchUp(operator);
    String stamp = Installation.read(access).stamp();
    Map<String, Enrolled> tables = Maps.uniqueIndex(enrolled(), Enrolled::name);
    Map<String, Label> byKey = new HashMap<>();
    for (Map.Entry<String, Label> declared : labels.entrySet()) {
      Enrolled table = tables.get(declared.getKey());
      if (table == null) {
        throw new SQLException("no enrolled table is named " + declared.getKey(), "42P01");
      }
      Destination clients =
          control.policy().get().destination(OpenTable.sinkOf(database, table.name)).asExit();
      if (table.open && !clients.observes()) {
        requireAllowed(clients, declared.getValue());
      }
      byKey.put(table.key, declared.getValue());
    }
    record(database, labels, claim);
    byKey.values().removeIf(Label.PUBLIC::covers);
    new HighWater(control, database).raise(access, stamp, byKey);
    return tables.values().stream().filter(table -> labels.containsKey(table.name)).toList();
  }

  private void record(String database, Map<String, Label> labels, String claim) {
    Policy policy = control.policy().get();
    String named =
        labels.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .limit(TABLES_NAMED)
            .map(table -> policy.describe(table.getValue()) + " in " + table.getKey())
            .collect(Collectors.joining("; "));
    int more = labels.size() - TABLES_NAMED;
    audit.accept(
        new AuditEvent(
                AuditEvent.Kind.DECISION,
                Label.joinAll(labels.values()),
                who,
                database,
                "declared that "
                    + claim
                    + ": "
                    + named
                    + (more > 0 ? "; and " + more + " more" : ""),
                policy.version(),
                "",
                List.of(),
                1)
            .namedBy(policy));
  }

  private List<Enrolled> enrolled() throws SQLException {
    return Queries.list(
        operator,
        "SELECT pmesh.name_of(rel), key, rel, id, floor, open FROM pmesh.tables"
            + " WHERE EXISTS (SELECT FROM pg_class WHERE oid = rel)",
        row ->
            new Enrolled(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getInt(4),
                StoredLabel.parse(row.getString(5)).label(),
                row.getBoolean(6)));
  }
}
