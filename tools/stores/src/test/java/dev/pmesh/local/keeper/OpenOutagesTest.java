package dev.pmesh.local.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.local.witness.Farewell;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Open bugs that leave a shard one fault away from an outage. */
class OpenOutagesTest extends Failovers {
  @Test
  void eitherPeerCanConfirmAStandbyThatLeft() throws IOException {
    Node standby = without(primary(nodes)).get(0);
    standby.keeper().stop();

    int heirs = farewellOf(standby).map(left -> left.heirs().size()).orElse(0);
    ExpectedFailure.of("heir-away", () -> assertThat(heirs).isEqualTo(2));
  }

  @Test
  void primaryStopsInGoodOrderBesideASilentStandby() throws Exception {
    Node primary = primary(nodes);
    // So that the standby still counts as connected, however slow the machine is.
    run(primary, "ALTER SYSTEM SET wal_sender_timeout = '10min'");
    run(primary, "SELECT pg_reload_conf()");
    without(primary).get(0).keeper().pause();
    write(List.of(primary));
    primary.keeper().stop();

    Optional<Farewell> left = farewellOf(primary);
    ExpectedFailure.of("stopped-primary-is-killed", () -> assertThat(left).isPresent());
  }

  private static Optional<Farewell> farewellOf(Node node) throws IOException {
    return Farewell.take(node.server().data().resolve("pmesh_farewell"));
  }
}
