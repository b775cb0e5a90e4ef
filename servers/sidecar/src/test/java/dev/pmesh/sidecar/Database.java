package dev.pmesh.sidecar;

import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.postgresql.ds.PGSimpleDataSource;

/** A real PostgreSQL that is enrolled in a test's mesh. */
final class Database implements AutoCloseable {
  private final TestMesh mesh;
  private final PostgresNode node;
  private final Child server;

  Database(Path dir, TestMesh mesh, String schema) throws Exception {
    this.mesh = mesh;
    node =
        PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"));
    node.create();
    server = node.start();
    try (Connection admin = node.admin()) {
      Fixtures.enrol(admin, "main", schema, mesh.policy());
    }
  }

  GuardedDataSource guarded(String service) {
    return new GuardedDataSource(mesh.enforcer(service), unguarded(service));
  }

  /** The variables of a program behind a new sidecar. */
  Map<String, String> behind(Rig rig, String service) throws IOException {
    Sidecar sidecar = rig.sidecar(mesh, service);
    sidecar.database(0, unguarded(service));
    return sidecar.environment();
  }

  private PGSimpleDataSource unguarded(String service) {
    return Postgres.dataSource(List.of(node.address()), mesh.credentials(Role.SERVICE, service));
  }

  @Override
  public void close() {
    server.close();
  }
}
