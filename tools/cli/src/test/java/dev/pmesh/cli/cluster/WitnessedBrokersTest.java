package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.kafka.KafkaCluster;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The roots tell brokers whether their disks went back. */
class WitnessedBrokersTest extends WholeSite {
  @Test
  void twoDisksThatAreRolledBackInPlaceServeOnlyOnceTheLossIsAccepted() throws Exception {
    up(1, 0);
    apply("matchmaking");
    List<Place> brokers = cluster.places(Kind.BROKER);
    List<Place> pair = brokers.subList(0, 2);
    eventually(() -> pmesh(0, "status"));
    kill(brokers.subList(2, 3));
    eventually(() -> assertThat(pmesh(1, "status")).contains("broker 2 is down"));

    pair.stream().map(cluster::child).forEach(Child::pause);
    snapshot(pair);
    pair.stream().map(cluster::child).forEach(Child::resume);
    awaitWitnessed(pair);
    kill(pair);
    rollBack(pair);
    start(brokers);
    for (Place broker : brokers) {
      eventually(
          () ->
              assertThat(cluster.child(broker).launch().log())
                  .content()
                  .contains(KafkaCluster.HELD + " [0, 1]"));
    }
    assertThat(brokers).noneMatch(broker -> Ports.listening(broker.host(), broker.ports().get(0)));

    kill(pair);
    for (Place broker : pair) {
      Files.delete(cluster.folder().nodeDir(broker).resolve("logs/new-disk"));
    }
    start(pair);
    cluster.awaitReady();
  }

  @Test
  void aBrokerRestartsWhileTheRootsAreDown() {
    up(1, 0);
    List<Place> first = cluster.places(Kind.BROKER).subList(0, 1);
    kill(cluster.places(Kind.CONTROL));
    kill(first);
    start(first);
    eventually(() -> assertThat(first).allMatch(b -> Ports.listening(b.host(), b.ports().get(0))));
  }
}
