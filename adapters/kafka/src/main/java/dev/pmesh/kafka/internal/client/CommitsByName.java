package dev.pmesh.kafka.internal.client;

import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Has a producer name the topics whose offsets it commits, as older clients do. Kafka 4.4's gives
 * the id that it knows, and if the topic was made again it repeats that request for ever.
 */
public final class CommitsByName {
  private CommitsByName() {}

  /** Only for offsets whose metadata says which topic of that name they are of. */
  public static void in(Producer<?, ?> client) {
    Object transactions = ClientFields.read(client, "transactionManager");
    if (ClientFields.has(transactions, "metadata")) {
      // It asks this for nothing but the ids, and one that is never updated has none.
      var none = new Metadata(0, 0, 0, new LogContext(), new ClusterResourceListeners());
      ClientFields.write(transactions, "metadata", none);
    }
  }
}
