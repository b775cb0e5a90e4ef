package dev.pmesh.kafka.internal.consume;

import dev.pmesh.enforcer.Sealed;
import dev.pmesh.kafka.BlockedRecord;
import dev.pmesh.kafka.PartitionListener;
import dev.pmesh.kafka.StoppedPartitionException;
import dev.pmesh.kafka.internal.produce.Writer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** All that the application has said of a consumer. */
public record Subscription<K, V>(
    String group,
    List<String> topics,
    Map<String, Object> settings,
    Deserializer<K> keys,
    Deserializer<V> values,
    Batching batching,
    Call<K, V> handler,
    @Nullable Writer transactions,
    @Nullable Failures failures,
    Listeners listeners) {

  /** A handler. A call gives null unless the handler is asynchronous. */
  public sealed interface Call<K, V> {}

  /** One whose zone has the labels of all its records. */
  public non-sealed interface OpenCall<K, V> extends Call<K, V> {
    @Nullable CompletionStage<?> call(List<ConsumerRecord<K, V>> batch) throws Exception;
  }

  /** One whose zone has their categories, while each record keeps its own member. */
  public non-sealed interface SealedCall<K, V> extends Call<K, V> {
    @Nullable CompletionStage<?> call(List<Sealed<ConsumerRecord<K, V>>> batch) throws Exception;
  }

  /** Where records go that the handler fails on. */
  public record Failures(@Nullable String retryTopic, int retries, String deadLetterTopic) {}

  /** Who hears of what the handler does not see. */
  public record Listeners(
      Consumer<BlockedRecord> blocked,
      Consumer<StoppedPartitionException> stopped,
      PartitionListener partitions) {}
}
