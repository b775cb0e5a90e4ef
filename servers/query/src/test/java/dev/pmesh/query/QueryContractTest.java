package dev.pmesh.query;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.contract.TransferContract;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** A transfer is a write by the sender and then a query by the receiver, both through an engine. */
class QueryContractTest extends TransferContract {
  @TempDir Path dir;

  private Child server;
  private QueryEngine engine;

  @Override
  protected boolean carriesMembers() {
    return false;
  }

  @Override
  protected String receiverKind() {
    return "service";
  }

  @Override
  protected String moreDestinations() {
    return "query: {kind: service, carrier: true}\nmail: {kind: table, carrier: true}";
  }

  @Override
  protected void start() throws Exception {
    PostgresNode warehouse =
        PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"));
    warehouse.create();
    server = warehouse.start();
    try (Connection admin = warehouse.admin()) {
      Fixtures.enrol(
          admin,
          "warehouse",
          "CREATE TABLE mail (id serial PRIMARY KEY, body text)",
          mesh.policy());
    }
    engine = OnEngine.startEngine(mesh, warehouse, 2);
  }

  @Override
  protected void stop() {
    try (Child database = server) {
      engine.close();
    }
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    transferSlowly(to, payload, () -> {});
  }

  /** The result has two rows, so the client holds the payload while it handles the first. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    int id;
    try (QueryClient writer = client(SENDER)) {
      String insert = "INSERT INTO mail (body) VALUES (''), (?) RETURNING id";
      id = writer.query(insert, row -> row.getInt(1), payload).get(0);
    }
    try (QueryClient reader = client(to);
        Scope scope = mesh.enforcer(to).gate().open(sender.label(), "entry", null).attach()) {
      reader.stream(
          "SELECT body FROM mail WHERE id IN (?, ?) ORDER BY id",
          row -> {
            if (row.isFirst()) {
              meanwhile.runUnchecked();
            } else {
              arrived(to, row.getString(1));
            }
          },
          id,
          id + 1);
    }
  }

  private QueryClient client(String service) {
    return QueryClient.connect(
        mesh.enforcer(service), "query", List.of("127.0.0.1:" + engine.port()));
  }
}
