package dev.pmesh.stores.kafka.commit;

import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * One fetcher of a follower, which appends, syncs and fetches in turn. Public for the code that
 * {@link KafkaHooks} puts into Kafka.
 */
public final class Rounds {
  private final Journal journal;
  private boolean hadRecords;
  private long fetchedNanos = System.nanoTime();
  private long appendedNanos;
  private long syncedNanos;
  private long dueMillis;

  Rounds(Journal journal) {
    this.journal = journal;
  }

  /**
   * A follower's fetch acknowledges all that it has, so that must be durable first. It then goes
   * out at once, and a busy follower has its leader hold it until the next beat.
   */
  public void beforeFetch(FetchRequest.Builder fetch) {
    appendedNanos = System.nanoTime();
    journal.awaitAll();
    syncedNanos = System.nanoTime();
    long now = System.currentTimeMillis();
    int millis = journal.pace.millisToHold(dueMillis, now);
    dueMillis = now + millis;
    if (millis > 0 && (hadRecords || journal.pace.fixed)) {
      HeldFetch.hold(fetch, millis, journal.pace.enoughBytes());
    }
  }

  public void afterFetch(Map<TopicPartition, FetchResponseData.PartitionData> fetched) {
    hadRecords = fetched.values().stream().anyMatch(one -> FetchResponse.recordsSize(one) > 0);
    long now = System.nanoTime();
    Waits.ROUNDS.add(fetchedNanos, appendedNanos, syncedNanos, now);
    fetchedNanos = now;
  }
}
