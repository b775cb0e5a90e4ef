package dev.pmesh.kafka.brokers;

import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that returns with old metadata does not vote or lead with it. */
class OldVoterTest extends RecoveryScenario {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldDiskDoesNotVoteWhileTheOnlyFullCopyIsAway(boolean led) throws Exception {
    write("early");
    int first = killLeader();
    int old = inPair(first, led);
    int full = 3 - first - old;
    kafka.broker(old).pause();
    copy(kafka.folder(old), dir.resolve("backup"));
    kafka.broker(old).resume();
    awaitBrokers(2);
    write("early");

    kafka.broker(full).kill();
    kafka.broker(old).kill();
    wipe(old);
    copy(dir.resolve("backup"), kafka.folder(old));
    kafka.broker(old).start();
    kafka.broker(first).start();
    Awaitility.await()
        .atMost(LONG)
        .until(() -> kafka.broker(old).logTail().contains("Not starting"));
    assertNoneListens();

    kafka.broker(full).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void anOldDiskThatForgotItLedComesBack() throws Exception {
    write("led");
    kafka.broker(2).kill();
    awaitBrokers(2);
    write("led");
    long epoch = quorum().leaderEpoch();
    for (int node : List.of(0, 1)) {
      kafka.broker(node).pause();
      copy(kafka.folder(node), dir.resolve("backup-" + node));
    }
    // A leader that has heard from nobody for this long resigns, unless a late fetch is in its
    // queue.
    Awaitility.await()
        .atMost(LONG)
        .until(
            () -> {
              List.of(0, 1).forEach(node -> kafka.broker(node).pause());
              Thread.sleep(2000);
              List.of(0, 1).forEach(node -> kafka.broker(node).resume());
              return quorum().leaderEpoch() > epoch;
            });
    write("led");
    int leader = quorum().leaderId();

    kafka.broker(1 - leader).kill();
    kafka.broker(leader).kill();
    wipe(leader);
    copy(dir.resolve("backup-" + leader), kafka.folder(leader));
    kafka.broker(leader).start();
    kafka.broker(2).start();
    Awaitility.await()
        .atMost(LONG)
        .until(() -> kafka.broker(leader).logTail().contains("Not starting"));
    kafka.broker(1 - leader).start();
    awaitBrokers(3);
    assertNothingLost();
  }
}
