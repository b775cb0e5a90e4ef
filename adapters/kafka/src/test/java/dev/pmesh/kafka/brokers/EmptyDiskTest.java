package dev.pmesh.kafka.brokers;

import java.nio.file.Files;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All nodes crash, and one returns with nothing. */
class EmptyDiskTest extends RecoveryScenario {
  @Test
  void anEmptyDiskDoesNotLeadAfterAllHaveCrashed() throws Exception {
    write("first");
    long beforeItServed = 0;
    // Each node in turn, because Kafka's choice of the last leader depends on the nodes' order.
    for (int wiped = 0; wiped < 3; wiped++) {
      create("unused-" + wiped);
      beforeItServed = wiped == 1 ? quorum().highWatermark() : beforeItServed;
      IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
      if (wiped == 0) {
        // As after a power cut, only the journals have the records.
        emptySegments(1, "first");
        emptySegments(2, "first");
      }
      if (wiped == 2) {
        // As if it had been killed the moment that it was in sync, with its mark still there.
        Files.writeString(mark(1), "" + beforeItServed);
      }
      wipe(wiped);
      IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
      awaitBrokers(3);
      assertNothingLost();
      write("first");
      write("unused-" + wiped);
      awaitInSync();
    }
  }
}
