package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.Ports;
import dev.pmesh.stores.witness.Farewell;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy that stopped in good order rejoins, though the third is away. */
class OrderlyStopsTest extends Failovers {
  @Test
  void standbyRejoinsThoughTheOtherFailedAfterItLeft() throws Exception {
    Node primary = primary(nodes);
    Node left = without(primary).get(0);
    Node third = without(primary).get(1);
    left.keeper().stop();
    assertThat(Farewell.read(left.server().data().resolve("pmesh_farewell")).map(Farewell::heirs))
        .contains(List.of(shard.indexOf(primary.server().name())));
    third.keeper().kill();
    left.keeper().start();

    List<Node> pair = without(third);
    awaitServing(pair);
    write(pair);
  }

  @Test
  void standbyRejoinsThoughItIsStoppedAgainAsItStarts() throws Exception {
    Node primary = primary(nodes);
    Node left = without(primary).get(0);
    Node third = without(primary).get(1);
    Copy seat = shard.copies().get(shard.indexOf(left.server().name()));
    third.keeper().kill();
    write(List.of(primary));
    left.keeper().stop();
    left.keeper().start();
    eventually(() -> Ports.listening(seat.host(), seat.keeperPort()));
    left.keeper().stop();
    assertThat(left.server().data().resolve("pmesh_farewell")).exists();
    left.keeper().start();

    List<Node> pair = without(third);
    awaitServing(pair);
    write(pair);
  }

  @Test
  void primaryRejoinsThoughAStandbyHasJustGoneSilent() throws Exception {
    Node primary = primary(nodes);
    Node silent = without(primary).get(0);
    // So that the standby still counts as connected, however slow the machine is.
    run(primary, "ALTER SYSTEM SET wal_sender_timeout = '10min'");
    run(primary, "SELECT pg_reload_conf()");
    silent.keeper().pause();
    write(List.of(primary));
    primary.keeper().stop();
    assertThat(primary.server().data().resolve("pmesh_farewell")).exists();
    primary.keeper().start();

    List<Node> pair = without(silent);
    awaitServing(pair);
    write(pair);
  }
}
