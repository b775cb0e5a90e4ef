package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Under which roles guards may use a database. Its owner always may, and other logins once they are
 * {@linkplain #admitLogin admitted}. A superuser also gets the roles {@code service:NAME}, for
 * certificates. They are members of {@code pmesh_service}, which may switch to {@code pmesh_guard}
 * but does not inherit its rights.
 */
public final class Roles {
  private static final Logger log = LoggerFactory.getLogger(Roles.class);
  private static final String PREFIX = new Identity(Role.SERVICE, "").toString();
  private static final int MAX_NAME_BYTES = 63;
  private static final List<String> DUPLICATE = List.of("23505", "42710");
  private static final String MEMBERS =
      """
      SELECT DISTINCT pg_get_userbyid(member) FROM pg_auth_members
      WHERE roleid = ?::text::regrole AND member <> 'pmesh_service'::regrole
      """;

  /** From PostgreSQL 16, a role is a member once for each grantor. */
  private static final String REVOCATIONS =
      """
      SELECT format('REVOKE %s FROM %s %s CASCADE', roleid::regrole, member::regrole, CASE
        WHEN current_setting('server_version_num')::int >= 160000 THEN 'GRANTED BY ' || grantor::regrole END)
      FROM pg_auth_members WHERE roleid = ?::text::regrole AND pg_get_userbyid(member) = ?
      """;

  private static final String GUARD = "pmesh_guard";
  private static final String SERVICES = "pmesh_service";

  private Roles() {}

  /** Lets guards use a login that is there, with the rights on tables that it has. */
  public static void admitLogin(Connection operator, String role) throws SQLException {
    if (Queries.run(operator, "SELECT pmesh.let_in(rolname) FROM pg_roles WHERE rolname = ?", role)
        .isEmpty()) {
      throw new SQLException("the server has no role " + role, "42704");
    }
  }

  /** Undoes {@link #admitLogin}, also for its open connections. */
  public static void shutOutLogin(Connection operator, String role) throws SQLException {
    String out =
        "SELECT pmesh.shut_out(name), pmesh.new_epoch() FROM pmesh.admitted WHERE name = ?";
    if (Queries.run(operator, out, role).isEmpty()) {
      throw new SQLException("the login " + role + " is not admitted", "42704");
    }
  }

  /** Makes roles for services, through a superuser's connection in auto-commit mode. */
  public static void admit(Connection operator, Collection<String> services) throws SQLException {
    createGroups(operator);
    if (services.isEmpty()) {
      return;
    }
    if (!isSuperuser(operator)) {
      throw new SQLException(
          "only a superuser makes roles for services: admit a login with --login", "42501");
    }
    List<String> members = Queries.run(operator, MEMBERS, SERVICES);
    for (String service : services) {
      String role = PREFIX + service;
      if (!fits(role)) {
        throw new SQLException("the role name " + role + " is over 63 bytes", "42622");
      }
      if (!members.contains(role)) {
        unlessDone(operator, "CREATE ROLE " + Sql.quote(role) + " LOGIN");
        unlessDone(operator, "GRANT " + SERVICES + " TO " + Sql.quote(role));
      }
    }
  }

  /**
   * Admits the services that a policy names, and shuts out the ones that it no longer covers. A
   * service that is covered only by a name with {@code *} must be {@linkplain #admit admitted}.
   * Without a superuser there are no such roles, and this does nothing.
   *
   * @return the roles that were shut out
   */
  @CanIgnoreReturnValue
  public static List<String> follow(Connection operator, Policy policy) throws SQLException {
    if (!isSuperuser(operator)) {
      return List.of();
    }
    createGroups(operator);
    List<String> strangers =
        members(operator).stream().filter(role -> !belongs(role, policy)).toList();
    for (String role : strangers) {
      try {
        revoke(operator, GUARD, role);
        revoke(operator, SERVICES, role);
      } finally {
        // A session keeps the role that it has switched to.
        Queries.run(
            operator,
            "SELECT pg_terminate_backend(pid, 1000) FROM pg_stat_activity"
                + " WHERE usename = ? AND pid <> pg_backend_pid()",
            role);
      }
    }
    List<String> admitted = new ArrayList<>();
    for (String name : policy.destinations(Kind.SERVICE)) {
      if (name.endsWith("*") || !belongs(PREFIX + name, policy)) {
        continue;
      }
      if (fits(PREFIX + name)) {
        admitted.add(name);
      } else {
        log.warn("The service {} cannot use a database: its role's name is over 63 bytes", name);
      }
    }
    admit(operator, admitted);
    return strangers;
  }

  private static boolean fits(String role) {
    return role.getBytes(UTF_8).length <= MAX_NAME_BYTES;
  }

  /** Leaves the roles that inherit the guard's rights only the right to switch to it. */
  static void stopInheritance(Connection operator) throws SQLException {
    if (!isSuperuser(operator)) {
      return;
    }
    createGroups(operator);
    for (String role : Queries.run(operator, MEMBERS, GUARD)) {
      unlessDone(operator, "GRANT " + SERVICES + " TO " + Sql.quote(role));
      revoke(operator, GUARD, role);
    }
  }

  private static void revoke(Connection operator, String group, String role) throws SQLException {
    for (String revocation : Queries.run(operator, REVOCATIONS, group, role)) {
      Access.on(operator).run(revocation);
    }
  }

  private static Set<String> members(Connection operator) throws SQLException {
    Set<String> members = new TreeSet<>(Queries.run(operator, MEMBERS, SERVICES));
    members.addAll(Queries.run(operator, MEMBERS, GUARD));
    return members;
  }

  /** Lets admitted services use every table in {@code public} of a database that has no labels. */
  public static void grantAll(Connection operator) throws SQLException {
    createGroups(operator);
    Queries.run(
        operator,
        "GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO pmesh_service;"
            + " GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO pmesh_service");
  }

  /** Whether a role is that of a service in the policy. Only its enforcer has its certificate. */
  static boolean belongs(String role, Policy policy) {
    return role.startsWith(PREFIX)
        && policy.destination(role.substring(PREFIX.length())).kind() == Kind.SERVICE;
  }

  static boolean isSuperuser(Connection operator) throws SQLException {
    return Queries.run(operator, "SHOW is_superuser").contains("on");
  }

  /**
   * Whether that was due, as it is when a superuser comes to a database that its owner enrolled.
   */
  static boolean admitGuardRole(Connection operator) throws SQLException {
    boolean due =
        isSuperuser(operator) && !Queries.run(operator, "TABLE pmesh.admitted").contains(GUARD);
    if (due) {
      admitLogin(operator, GUARD);
    }
    return due;
  }

  /** Grants {@code pmesh_guard} the rights that a query lists, if that role is in use. */
  static void share(Connection operator, String query) throws SQLException {
    for (String rights : Queries.run(operator, query)) {
      Queries.run(operator, "SELECT pmesh.share(?)", rights);
    }
  }

  static void createGroups(Connection operator) throws SQLException {
    if (!isSuperuser(operator)) {
      return;
    }
    unlessDone(operator, "CREATE ROLE pmesh_guard NOLOGIN BYPASSRLS");
    unlessDone(operator, "CREATE ROLE pmesh_service NOLOGIN NOINHERIT");
    unlessDone(operator, "GRANT pmesh_guard TO pmesh_service");
    if (operator.getMetaData().getDatabaseMajorVersion() < 15) {
      // See pmesh.openings.
      unlessDone(
          operator, "CREATE ROLE pmesh_views NOLOGIN IN ROLE pg_read_all_data, pg_write_all_data");
    }
    String bypasses = "SELECT 1 FROM pg_roles WHERE rolname = 'pmesh_guard' AND rolbypassrls";
    if (Queries.run(operator, bypasses).isEmpty()) {
      Queries.run(operator, "ALTER ROLE pmesh_guard BYPASSRLS");
    }
  }

  /** Roles belong to the whole server, so the enrolment of another database may come first. */
  private static void unlessDone(Connection operator, String sql) throws SQLException {
    try {
      Access.on(operator).run(sql);
    } catch (SQLException e) {
      if (!DUPLICATE.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
    }
  }
}
