package dev.pmesh.jdbc;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.contract.HopContract;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.postgresql.ds.PGSimpleDataSource;

/** A transfer is a write by the sender and then a read by the receiver. */
class JdbcContractTest extends HopContract {
  static final String INSERT = "INSERT INTO mail (body) VALUES (?) RETURNING id";
  private static Server server;

  private final Map<String, GuardedDataSource> sources = new HashMap<>();
  private String database;

  @BeforeAll
  static void startServer() {
    server = Server.single();
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @Override
  protected boolean carriesMembers() {
    return false;
  }

  @Override
  protected String moreDestinations() {
    return "mail: {kind: table, carrier: true}";
  }

  @Override
  protected void start() throws SQLException {
    database = Site.newDatabase(server);
    try (Connection operator = server.plain(database, Role.OPERATOR, "ops").getConnection()) {
      Site.run(operator, "CREATE TABLE mail (id serial PRIMARY KEY, body text)");
      Enrolment.enrol(operator, database);
      Roles.follow(operator, mesh.policy());
    }
  }

  @Override
  protected void stop() {
    sources.values().forEach(GuardedDataSource::close);
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    transferSlowly(to, payload, () -> {});
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    try (Connection connection = guarded(SENDER).getConnection()) {
      receive(to, Site.run(connection, INSERT, payload).get(0), meanwhile);
    }
  }

  /**
   * A row's label has no checksum: a copier that is no guard has no role in the database. So a
   * copied label is stood in for by the nearest that can happen, a public write over the row.
   */
  @Override
  protected void transferWithFault(String to, String payload, Fault fault) throws Exception {
    String religion = StoredLabel.text(religion());
    String label =
        switch (fault) {
          case MISSING -> "";
          case DAMAGED -> religion.substring(0, religion.length() - 2);
          case DOUBLED -> religion + "," + StoredLabel.text(sender.label());
          case COPIED -> religion;
        };
    try (Connection plain = server.plain(database, Role.OPERATOR, "ops").getConnection();
        Connection connection = guarded(SENDER).getConnection();
        Scope zone = sender.enter("entry")) {
      // A load stores the label as it is given.
      Declarations.add(plain, Declarations.Kind.LOAD, Map.of("mail", religion()));
      Site.run(plain, "INSERT INTO mail VALUES (0, ?, ?)", payload, label);
      if (fault == Fault.COPIED) {
        Site.run(connection, "UPDATE mail SET body = ? WHERE id = 0", payload);
      }
    }
    receive(to, "0", () -> {});
  }

  void receive(String to, String id, Step meanwhile) throws Exception {
    Zone zone = mesh.enforcer(to).gate().open(sender.label(), "entry", null);
    try (Scope scope = zone.attach();
        Connection connection = guarded(to).getConnection();
        PreparedStatement read =
            connection.prepareStatement("SELECT body FROM mail WHERE id = " + id);
        ResultSet row = read.executeQuery()) {
      meanwhile.run();
      row.next();
      arrived(to, row.getString(1));
    }
  }

  private DataSource guarded(String service) {
    return sources.computeIfAbsent(
        service, name -> new GuardedDataSource(mesh.enforcer(name), plain(name)));
  }

  PGSimpleDataSource plain(String service) {
    return server.plain(database, Role.SERVICE, service);
  }
}
