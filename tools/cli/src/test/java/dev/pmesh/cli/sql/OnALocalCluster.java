package dev.pmesh.cli.sql;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests that start a cluster with {@code pmesh up}, and use its database. */
abstract class OnALocalCluster {
  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  DataSource plain(Credentials credentials) {
    return Postgres.dataSource(cluster().topology().shard(0), credentials);
  }

  ClusterFolder cluster() {
    return new ClusterFolder(dir.resolve("cluster"));
  }

  String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  String pmesh(int expectedCode, String... args) {
    return Pmesh.run(cluster().dir(), expectedCode, args);
  }
}
