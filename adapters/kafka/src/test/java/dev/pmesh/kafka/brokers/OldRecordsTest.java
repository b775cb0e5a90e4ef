package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;

import dev.pmesh.kafka.admin.Brokers;
import org.junit.jupiter.api.Test;

/** A partition's last leader returns with its metadata, and with old records. */
class OldRecordsTest extends RecoveryScenario {
  @Test
  void aDiskWithNewMetadataAndOldRecordsDoesNotLead() throws Exception {
    write("tail");
    backUpTail();
    awaitInSync();
    write("tail");

    crashWithOldTail();
    startAll();
    assertNothingLost();
  }

  @Test
  void aDiskWithMoreOfAnEarlierTopicOfTheSameNameDoesNotLead() throws Exception {
    write("tail");
    write("tail");
    backUpTail();
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      await(brokers.admin().deleteTopics(topics).all());
    }
    topics.clear();
    acknowledged.clear();
    awaitBrokers(3);
    write("tail");
    awaitInSync();

    crashWithOldTail();
    startAll();
    assertNothingLost();
  }
}
