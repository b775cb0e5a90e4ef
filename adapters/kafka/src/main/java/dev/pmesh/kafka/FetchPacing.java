package dev.pmesh.kafka;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;

/**
 * Lets brokers gather the records of a consumer that waits for batches anyway. Otherwise they
 * answer a fetch for each write to the topic, which wakes both sides for a few records.
 *
 * @param settings for Kafka's consumer
 * @param waitAfterFetch what is left of the batch's wait once the brokers have had their part
 */
public record FetchPacing(Map<String, Object> settings, Duration waitAfterFetch) {
  /**
   * The most that a busy consumer commits. Each is a write that brokers copy and sync, and a crash
   * repeats what came since the last. See journal/emits-on-a-network.md.
   */
  public static final int COMMITS_A_SECOND = 4;

  /** With less, an idle consumer would do little but fetch. */
  private static final long SHORTEST_MILLIS = 20;

  private static final long LONGEST_MILLIS = 250;
  private static final int BYTES_A_RECORD = 128;
  private static final int MOST_BYTES = 1 << 20;

  /** Brokers get a quarter of the wait, and answer sooner when they have about a batch. */
  public static FetchPacing of(int maxRecords, Duration maxWait) {
    long millis = Math.min(LONGEST_MILLIS, maxWait.toMillis() / 4);
    if (maxRecords == 1 || millis < SHORTEST_MILLIS) {
      return new FetchPacing(Map.of(), maxWait);
    }
    return new FetchPacing(
        Map.of(
            ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
            (int) millis,
            ConsumerConfig.FETCH_MIN_BYTES_CONFIG,
            (int) Math.min(MOST_BYTES, (long) maxRecords * BYTES_A_RECORD)),
        maxWait.minusMillis(millis));
  }
}
