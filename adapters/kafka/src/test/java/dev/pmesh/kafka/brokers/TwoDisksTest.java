package dev.pmesh.kafka.brokers;

import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** Brokers do not serve when both disks that held a record are lost or old. */
class TwoDisksTest extends RecoveryScenario {
  @Test
  void afterTwoLostDisksNoBrokerServesUntilOneIsFoundAgain() throws Exception {
    write("pair");
    awaitInSync();
    kafka.broker(2).kill();
    write("pair");
    write("unknown-to-the-third");
    List.of(0, 1).forEach(node -> kafka.broker(node).kill());
    takeOut(1, dir.resolve("found"));
    wipe(0);
    wipe(1);
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    for (int node : List.of(0, 1, 2)) {
      Awaitility.await().atMost(LONG).until(() -> saysLost(node, "[0, 1]"));
    }
    assertNoneListens();

    kafka.broker(1).kill();
    putBack(dir.resolve("found"), 1);
    kafka.broker(1).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void twoBackupsDoNotServeWithoutTheirDisksButAWholeCopiedClusterDoes() throws Exception {
    write("pair");
    awaitInSync();
    kafka.broker(2).kill();
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).pause());
    for (int node : List.of(0, 1)) {
      copy(kafka.folder(node), dir.resolve("backup-" + node));
    }
    List.of(0, 1).forEach(node -> kafka.broker(node).resume());
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).kill());
    for (int node : List.of(0, 1)) {
      takeOut(node, dir.resolve("found-" + node));
      copy(dir.resolve("backup-" + node), kafka.folder(node));
    }
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    for (int node : List.of(0, 1, 2)) {
      Awaitility.await().atMost(LONG).until(() -> saysLost(node, "[0, 1]"));
    }
    assertNoneListens();

    IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
    takeOut(2, dir.resolve("found-2"));
    for (int node = 0; node < 3; node++) {
      wipe(node);
      copy(dir.resolve("found-" + node), kafka.folder(node));
    }
    startAll();
    assertNothingLost();
  }
}
