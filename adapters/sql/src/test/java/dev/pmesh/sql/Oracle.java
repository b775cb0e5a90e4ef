package dev.pmesh.sql;

import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.postgresql.PGConnection;

/** A real PostgreSQL with a schema and its rows, in a transaction that tests roll back. */
final class Oracle implements AutoCloseable {
  private static final String DEPENDENCIES =
      """
      WITH RECURSIVE uses (relation, attribute) AS (
        SELECT 'probe'::regclass::oid, 0
        UNION
        SELECT d.refobjid, d.refobjsubid FROM uses
        JOIN pg_rewrite r ON r.ev_class = uses.relation
        JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid
        WHERE d.refclassid = 'pg_class'::regclass)
      SELECT DISTINCT c.relname || suffix FROM uses
      JOIN pg_class c ON c.oid = relation AND c.relkind = 'r'
      LEFT JOIN pg_attribute a ON a.attrelid = relation AND a.attnum = attribute,
      unnest(ARRAY['', '.' || a.attname]) suffix WHERE suffix IS NOT NULL
      """;

  final PostgresNode node;
  private final Child server;
  private final Connection connection;

  /** A result: each column's name and type, and the rows as text. */
  record Result(List<String> names, List<String> types, List<String> rows) {
    Result sorted() {
      return new Result(names, types, rows.stream().sorted().toList());
    }
  }

  Oracle(Path dir) throws SQLException {
    this(dir, Fixtures.resource("schema.sql") + Fixtures.resource("rows.sql"));
  }

  Oracle(Path dir, String script) throws SQLException {
    Credentials store =
        Authority.open(dir.resolve("ca")).issue(new Identity(Role.STORE, "db"), dir.resolve("tls"));
    node =
        PostgresNode.of("db", dir.resolve("db"), "127.0.0.1", Ports.free(), store)
            .set("jit", "off");
    node.create();
    server = node.start();
    connection = node.admin();
    run("SET search_path = public;" + script);
    connection.setAutoCommit(false);
  }

  Result run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return new Result(List.of(), List.of(), List.of("changed " + statement.getUpdateCount()));
      }
      ResultSet rows = statement.getResultSet();
      ResultSetMetaData columns = rows.getMetaData();
      Result result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        result.names.add(columns.getColumnLabel(i));
        result.types.add(columns.getColumnTypeName(i));
      }
      while (rows.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int i = 1; i <= result.names.size(); i++) {
          row.add(rows.getString(i));
        }
        result.rows.add(row.toString());
      }
      return result;
    }
  }

  /** The tables and columns on which PostgreSQL says that a view of the query depends. */
  List<String> dependencies(String query) throws SQLException {
    run("CREATE VIEW probe AS SELECT 1 FROM (" + query + "\n) q");
    return run(DEPENDENCIES).rows;
  }

  /** Adds rows, whose values have bars between them and are empty if null. */
  void load(String table, String lines) throws SQLException, IOException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (DELIMITER '|', NULL '')", new StringReader(lines));
  }

  void commit() throws SQLException {
    connection.commit();
  }

  void rollback() throws SQLException {
    connection.rollback();
  }

  @Override
  public void close() throws SQLException {
    try (server) {
      connection.close();
    }
  }
}
