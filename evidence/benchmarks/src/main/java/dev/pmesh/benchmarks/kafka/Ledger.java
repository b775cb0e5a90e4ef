package dev.pmesh.benchmarks.kafka;

import com.google.common.base.Preconditions;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.protocol.tls.Credentials;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * What the brokers promised an {@link EmitLoad}. Run with {@code BOOTSTRAP OPERATOR-DIR TOPIC
 * LEDGER}, it reads the topic, counts the promises kept and broken, and exits with 1 if any is
 * broken. First let the transaction that the load left open time out, which takes five seconds.
 */
public final class Ledger {
  private static final int NOTE_BYTES = 1 + Short.BYTES + Long.BYTES;

  /** Not buffered, and open until the process ends, so the last notes outlive a kill. */
  private final FileOutputStream out;

  enum Promise {
    ACKNOWLEDGED,
    SEEN,
    TRANSACTION,
    OFFSET
  }

  Ledger(Path file) throws IOException {
    this.out = new FileOutputStream(file.toFile(), true);
  }

  public static void main(String[] args) throws IOException {
    Preconditions.checkArgument(args.length == 4, "usage: BOOTSTRAP OPERATOR-DIR TOPIC LEDGER");
    String topic = args[2];
    ByteArrayDeserializer bytes = new ByteArrayDeserializer();
    var settings = KafkaSettings.consumer(Credentials.load(Path.of(args[1])), args[0], topic);
    Multiset<Promise> kept = EnumMultiset.create(Promise.class);
    Multiset<Promise> broken = EnumMultiset.create(Promise.class);
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      Set<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(p -> new TopicPartition(topic, p.partition()))
              .collect(Collectors.toSet());
      Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(partitions);
      long[] ids = sortedIds(consumer, partitions);
      for (var notes = ByteBuffer.wrap(Files.readAllBytes(Path.of(args[3])));
          notes.hasRemaining(); ) {
        Promise promise = Promise.values()[notes.get()];
        OffsetAndMetadata offset = committed.get(new TopicPartition(topic, notes.getShort()));
        long value = notes.getLong();
        boolean holds =
            promise == Promise.OFFSET
                ? offset != null && offset.offset() >= value
                : Arrays.binarySearch(ids, value) >= 0;
        (holds ? kept : broken).add(promise);
      }
    }
    System.out.println("kept " + kept + ", broken " + broken);
    System.exit(broken.isEmpty() ? 0 : 1);
  }

  private static long[] sortedIds(Consumer<byte[], byte[]> consumer, Set<TopicPartition> all) {
    consumer.assign(all);
    consumer.seekToBeginning(all);
    Map<TopicPartition, Long> ends = consumer.endOffsets(all);
    LongStream.Builder ids = LongStream.builder();
    while (ends.entrySet().stream().anyMatch(e -> consumer.position(e.getKey()) < e.getValue())) {
      consumer.poll(Duration.ofMillis(200)).forEach(record -> ids.add(idOf(record)));
    }
    return ids.build().sorted().toArray();
  }

  static long idOf(ConsumerRecord<byte[], byte[]> record) {
    return ByteBuffer.wrap(record.value()).getLong();
  }

  /**
   * @param value a record's id, or a committed offset
   */
  @SuppressWarnings("EnumOrdinal") // A ledger is read by the build that wrote it.
  void note(Promise promise, int partition, long value) {
    ByteBuffer note = ByteBuffer.allocate(NOTE_BYTES).put((byte) promise.ordinal());
    try {
      out.write(note.putShort((short) partition).putLong(value).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
