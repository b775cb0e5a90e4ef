package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A primary is lost while the control plane is. */
class RootlessFailoverTest extends SiteWithNotes {
  @Test
  void aGuardFollowsAFailoverWhileTheRootsAreAway() throws Exception {
    ClusterFolder folder = cluster.folder();
    String primary;
    try (Connection operator =
            Postgres.dataSource(folder.shard(0), folder.credentials(Role.OPERATOR))
                .getConnection();
        Statement statement = operator.createStatement();
        ResultSet name = statement.executeQuery("SHOW cluster_name")) {
      name.next();
      primary = name.getString(1);
    }
    try (Client writer = new Client("app")) {
      String write = "UPDATE notes SET text = 'go' WHERE id = 1";
      Gate gate = writer.enforcer.gate();
      eventually(
          () -> {
            writer.run("browse", write);
            // Its word on the primary is at most that old, and a reserve covers it only after a
            // while.
            long oldest = HolderClock.nanos() - TimeUnit.SECONDS.toNanos(4);
            assertThat(gate.registry().isReserved("sql/takeovers", oldest)).isTrue();
          });
      kill(cluster.places(Kind.CONTROL));
      kill(cluster.places().stream().filter(node -> node.name().equals(primary)).toList());

      eventually(() -> writer.run("browse", write));
    }
  }
}
