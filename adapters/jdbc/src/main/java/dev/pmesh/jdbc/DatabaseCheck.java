package dev.pmesh.jdbc;

import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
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

  private static final String SETTINGS = Queries.resource(DatabaseCheck.class, "settings.sql");

  private DatabaseCheck() {}

  private record Reader(String role, String how, @Nullable String detour) {}

  /**
   * One sentence for each problem. Superusers are operators, and are not reported. A database with
   * no tables need not be enrolled.
   *
   * @param operator a superuser's connection to the primary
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
    problems.addAll(Queries.run(operator, OPEN_DOORS));
    problems.addAll(Queries.run(operator, SETTINGS));
    return problems;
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
            row -> new Reader(row.getString(1), row.getString(2), row.getString(3)),
            (Object) unguarded.tables().toArray(String[]::new))) {
      if (Roles.belongs(reader.role, policy)) {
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
    Optional<String> open = unguarded.problemAs(services);
    for (int i = 0; open.isEmpty() && i < clients.size(); i++) {
      open = unguarded.problemThrough(clients.get(i));
    }
    open.ifPresent(problems::add);
    Triggers.problem(operator).ifPresent(problems::add);
    UntracedColumns.find(operator).forEach(column -> problems.add(Table.untraced(column)));
    problems.addAll(new SourceNames(operator).problems(registry, policy));
    return problems;
  }
}
