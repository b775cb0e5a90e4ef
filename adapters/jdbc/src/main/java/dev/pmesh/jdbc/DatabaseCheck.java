package dev.pmesh.jdbc;

import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Standing;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Looks for ways in which a database's labelled data could be read without an enforcer, or lost.
 */
public final class DatabaseCheck {
  private static final String READERS = Queries.resource(DatabaseCheck.class, "readers.sql");

  private static final String UNPROTECTED =
      Queries.resource(DatabaseCheck.class, "unprotected.sql");

  static final String ANY_TABLE =
      """
      SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE nspname !~ '^(pg_|information_schema$)' LIMIT 1
      """;

  private static final String OPEN_DOORS =
      """
      SELECT format('line %s of pg_hba.conf admits clients by "%s", not by their certificate',
        line_number, auth_method)
      FROM pg_hba_file_rules WHERE auth_method IN ('trust', 'ident')
      """;

  private static final String SETTINGS =
      Queries.resource(DatabaseCheck.class, "settings.sql")
          .replace("{quiet-log.sql}", GuardRole.QUIET_LOG);

  private static final String SETTINGS_IN_FILES =
      "SELECT coalesce(jsonb_object_agg(name, setting), '{}') FROM pg_file_settings WHERE applied";

  private static final String LACKING_EVENTS = "SELECT name FROM pmesh.lacking_events()";

  private static final String OWNER_ONLY =
      "SELECT 1 FROM pg_roles WHERE oid = pmesh.owner() AND NOT rolsuper";

  private static final String OPEN_TABLE =
      """
      SELECT pmesh.name_of(rel) || ' or a view on it does not turn away a client with no guard: run ''pmesh sql enrol'''
      FROM pmesh.ajar() rel LIMIT 1""";

  private DatabaseCheck() {}

  private record Reader(String role, String how, @Nullable String detour, boolean admitted) {}

  /**
   * One sentence for each problem. Superusers and the owner who enrolled it are operators, and are
   * not reported. A database with no tables need not be enrolled.
   *
   * @param operator an operator's connection to the primary
   */
  public static List<String> problems(Connection operator, Policy policy) throws SQLException {
    return problems(operator, policy, List.of());
  }

  /** The same, and also tries to read and write through some clients that have no guard. */
  public static List<String> problems(Connection operator, Policy policy, List<DataSource> clients)
      throws SQLException {
    return problems(operator, policy, clients, null);
  }

  /** The same, and takes the control plane's word on what else the policy's sources may name. */
  public static List<String> problems(
      Connection operator, Policy policy, List<DataSource> clients, @Nullable Registry registry)
      throws SQLException {
    boolean empty =
        !Installation.exists(Access.on(operator)) && Queries.run(operator, ANY_TABLE).isEmpty();
    List<String> problems =
        new ArrayList<>(empty ? List.of() : readers(operator, policy, clients, registry));
    StandbyCheck.problem(operator).ifPresent(problems::add);
    String inFiles = "{}";
    if (Roles.isSuperuser(operator)) {
      problems.addAll(Queries.run(operator, OPEN_DOORS));
      inFiles = Queries.run(operator, SETTINGS_IN_FILES).get(0);
    }
    problems.addAll(Queries.run(operator, SETTINGS, inFiles));
    return problems;
  }

  /** One sentence for each thing that works otherwise here, mostly for want of a superuser. */
  public static List<String> limits(Connection operator) throws SQLException {
    Access access = Access.on(operator);
    List<String> limits = new ArrayList<>();
    if (!Roles.isSuperuser(operator)) {
      limits.add("only a superuser can check pg_hba.conf, and try tables as other roles");
    }
    if (Installation.name(access).isEmpty() || Installation.awaitsMigration(access)) {
      return limits;
    }
    List<String> open =
        access.run("SELECT pmesh.name_of(rel) FROM pmesh.tables WHERE open ORDER BY 1");
    if (!open.isEmpty()) {
      limits.add("open to clients with no guard: " + String.join(", ", open));
    }
    if (!access.run(LACKING_EVENTS).isEmpty()) {
      limits.add(
          "tracing migrations needs event triggers, which a superuser's 'pmesh sql enrol' adds. Without them, a column that a migration rewrites is refused until 'pmesh sql vouch --column', and a renamed view until it is made anew");
    }
    if (!access.run(OWNER_ONLY).isEmpty()) {
      limits.add(
          "proving that a crash or a failover lost no commit needs a database that a superuser enrolled. Here, rows with labels of their own are refused after one until 'pmesh sql vouch'");
    }
    return limits;
  }

  private static List<String> readers(
      Connection operator, Policy policy, List<DataSource> clients, @Nullable Registry registry)
      throws SQLException {
    List<String> problems = new ArrayList<>();
    try {
      Installation.read(Access.on(operator));
    } catch (SQLException e) {
      if (!"55000".equals(e.getSQLState())) {
        throw e;
      }
      return List.of(String.valueOf(e.getMessage()));
    }
    if (Vouching.isDue(operator)) {
      problems.add("it " + Standing.IN_DOUBT.words());
    }
    UnguardedClients unguarded = new UnguardedClients(operator);
    List<String> services = new ArrayList<>();
    Map<String, String> detours = new TreeMap<>();
    for (Reader reader :
        Queries.list(
            operator,
            READERS,
            row ->
                new Reader(row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)),
            (Object) unguarded.tables().toArray(String[]::new))) {
      if (reader.admitted || Roles.belongs(reader.role, policy)) {
        services.add(reader.role);
        if (reader.detour != null) {
          // A right of PUBLIC is every service's, so one stands for them all.
          detours.putIfAbsent(reader.detour, reader.role);
        }
      } else {
        problems.add("the role " + reader.role + " is no service of the policy, yet " + reader.how);
      }
    }
    detours.forEach((how, role) -> problems.add("with no guard, " + role + " " + how));
    boolean superuser = Roles.isSuperuser(operator);
    if (superuser && !Queries.run(operator, LACKING_EVENTS).isEmpty()) {
      problems.add(
          "its event triggers are missing, or miss migrations under session_replication_role: run 'pmesh sql enrol'");
    }
    Optional<String> open =
        superuser
            ? unguarded.problemAs(services)
            : Queries.run(operator, OPEN_TABLE).stream().findFirst();
    for (int i = 0; open.isEmpty() && i < clients.size(); i++) {
      open = unguarded.problemThrough(clients.get(i));
    }
    if (open.isEmpty()) {
      open =
          Queries.run(operator, UNPROTECTED, (Object) services.toArray(String[]::new)).stream()
              .findFirst();
    }
    open.ifPresent(problems::add);
    Triggers.problem(operator).ifPresent(problems::add);
    problems.addAll(new OpenTables(operator, policy).problems());
    UntracedColumns.find(operator).forEach(column -> problems.add(Table.untraced(column.name())));
    problems.addAll(new SourceNames(operator).problems(registry, policy));
    return problems;
  }
}
