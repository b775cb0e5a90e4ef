package dev.pmesh.jdbc;

import com.google.common.collect.Maps;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** What the tests of the guard and of the query engine set up alike. */
public abstract class Fixtures {
  /** A policy's first sections. */
  public static final String CATEGORIES =
      """
      purposes: [product, matchmaking, ads]
      categories:
        profile:  {owner: product, allow: ["*"]}
        clicks:   {owner: product, allow: ["*"]}
        religion: {owner: privacy, allow: [matchmaking]}
        location: {owner: geo, allow: [product, matchmaking, ads]}
        no_ads:   {owner: privacy, allow: [product, matchmaking]}
      """;

  /** A table with rows from before enrolment. */
  public static final String MEMBERS =
      """
      CREATE TABLE members (id bigint PRIMARY KEY, name varchar(9), city text, faith text);
      INSERT INTO members VALUES (1, 'Ann', 'Oslo', 'quaker'), (2, 'Bo', 'Rome', 'sikh'),
        (3, 'Cy', 'Oslo', NULL);
      """;

  protected Fixtures() {}

  /** The same policy, but location may no longer serve ads. */
  public static String tighter(String policy) {
    return policy.replace("matchmaking, ads]}", "matchmaking]}");
  }

  /** Makes tables, enrols them, and lets the policy's services in. */
  public static void enrol(Connection operator, String name, String ddl, Policy policy)
      throws SQLException {
    run(operator, ddl);
    Enrolment.enrol(operator, name);
    Roles.follow(operator, policy);
  }

  /** Lets a connection write public rows to any table past the guard, with no audit record. */
  public static void declarePublic(Connection operator) throws SQLException {
    List<String> tables =
        run(operator, "SELECT pmesh.name_of(oid) FROM pg_class JOIN pmesh.tables ON rel = oid");
    Declarations.add(operator, Declarations.Kind.WRITE, Maps.toMap(tables, table -> Label.PUBLIC));
  }

  /** The rows, with bars between their values, or else the update count. */
  public static List<String> run(Connection connection, String sql, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      return statement.execute()
          ? rows(statement.getResultSet())
          : List.of("" + statement.getUpdateCount());
    }
  }

  public static List<String> rows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        row.add(result.getString(i));
      }
      rows.add(row.toString());
    }
    return rows;
  }
}
