package dev.pmesh.sidecar.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/**
 * The rejected records of batches that their client is halving. Kafka has one outcome for a batch,
 * so only that gives each record its own. A record is remembered until it is alone, and so is
 * audited once. See journal/bugs/one-block-fails-batch.md.
 */
final class Splits {
  /** The client's first split is by its batch size, and may change nothing. */
  private static final int TRIES = 2;

  /** No longer than clients try by default. */
  private static final Duration KEPT_FOR = Duration.ofMinutes(2);

  private final Cache<HashCode, Pending> pending =
      CacheBuilder.newBuilder().maximumSize(50_000).expireAfterWrite(KEPT_FOR).build();

  /** A record has come so many times in a batch of this size. */
  private record Pending(Rejection rejection, int batchSize, int times) {}

  @Nullable Rejection earlier(TopicPartition partition, Record record) {
    Pending known = pending.size() == 0 ? null : pending.getIfPresent(key(partition, record));
    return known == null ? null : known.rejection;
  }

  /** Whether to have this batch split. Records of a few bytes stay together whatever is asked. */
  boolean ask(TopicPartition partition, List<Record> batch, Map<Integer, Rejection> rejected) {
    Pending before = pending.getIfPresent(key(partition, batch.get(first(rejected))));
    int times = before != null && before.batchSize == batch.size() ? before.times + 1 : 1;
    if (times > TRIES) {
      return false;
    }
    rejected.forEach(
        (index, rejection) ->
            pending.put(
                key(partition, batch.get(index)), new Pending(rejection, batch.size(), times)));
    return true;
  }

  /** Call when the client is told of these. */
  void forget(TopicPartition partition, List<Record> batch, Map<Integer, Rejection> rejected) {
    if (pending.size() > 0) {
      rejected.keySet().forEach(index -> pending.invalidate(key(partition, batch.get(index))));
    }
  }

  private static int first(Map<Integer, Rejection> rejected) {
    return rejected.keySet().iterator().next();
  }

  /** Its sequence number would not do, since the client gives new ones after each failure. */
  private static HashCode key(TopicPartition partition, Record record) {
    Hasher hash = Hashing.sha256().newHasher();
    add(hash, UTF_8.encode(partition.toString())).putLong(record.timestamp());
    add(add(hash, record.key()), record.value());
    for (Header header : record.headers()) {
      add(hash, UTF_8.encode(header.key()));
      add(hash, header.value() == null ? null : ByteBuffer.wrap(header.value()));
    }
    return hash.hash();
  }

  private static Hasher add(Hasher hash, @Nullable ByteBuffer bytes) {
    return bytes == null ? hash.putInt(-1) : hash.putInt(bytes.remaining()).putBytes(bytes);
  }
}
