package dev.pmesh.tidewell.platform;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A consumer's batch. Only the mesh under consent tells its members apart. The code that it is
 * given must capture nothing, or it has the members of the zone that made it.
 */
public interface Input {
  List<ConsumerRecord<byte[], byte[]>> records();

  /** Runs code that uses one record, and so has no other record's member. */
  default <T> void withRecord(
      int index, T target, BiConsumer<T, ConsumerRecord<byte[], byte[]>> code) {
    code.accept(target, records().get(index));
  }

  /** Runs code that uses no record. */
  default <T, R> R withNoRecord(T target, Function<T, R> code) {
    return code.apply(target);
  }
}
