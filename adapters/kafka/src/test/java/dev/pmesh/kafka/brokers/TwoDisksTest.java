package dev.pmesh.kafka.brokers;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers do not serve when both disks that held a record are lost or old. */
class TwoDisksTest extends RecoveryScenario {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterTwoLostDisksNoBrokerServesUntilOneIsFoundAgain(boolean led) throws Exception {
    write("pair");
    awaitInSync();
    int first = killLeader();
    int found = inPair(first, led);
    int lost = 3 - first - found;
    List<Integer> pair = Stream.of(found, lost).sorted().toList();
    write("pair");
    write("unknown-to-the-third");
    pair.forEach(node -> kafka.broker(node).kill());
    takeOut(found, dir.resolve("found"));
    wipe(lost);
    wipe(found);
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    for (int node : List.of(0, 1, 2)) {
      Awaitility.await().atMost(LONG).until(() -> saysLost(node, pair.toString()));
    }
    assertNoneListens();

    kafka.broker(found).kill();
    putBack(dir.resolve("found"), found);
    kafka.broker(found).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void twoBackupsDoNotServeWithoutTheirDisksButAWholeCopiedClusterDoes() throws Exception {
    write("pair");
    awaitInSync();
    int first = killLeader();
    int leader = quorum().leaderId();
    int follower = 3 - first - leader;
    List<Integer> pair = Stream.of(leader, follower).sorted().toList();
    write("pair");
    pair.forEach(node -> kafka.broker(node).pause());
    for (int node : pair) {
      copy(kafka.folder(node), dir.resolve("backup-" + node));
    }
    pair.forEach(node -> kafka.broker(node).resume());
    write("pair");
    pair.forEach(node -> kafka.broker(node).kill());
    for (int node : pair) {
      takeOut(node, dir.resolve("found-" + node));
      copy(dir.resolve("backup-" + node), kafka.folder(node));
    }
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    for (int node : List.of(0, 1, 2)) {
      Awaitility.await().atMost(LONG).until(() -> saysLost(node, pair.toString()));
    }
    assertNoneListens();

    IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
    takeOut(first, dir.resolve("found-" + first));
    for (int node = 0; node < 3; node++) {
      wipe(node);
      copy(dir.resolve("found-" + node), kafka.folder(node));
    }
    startAll();
    assertNothingLost();
  }
}
