package dev.pmesh.tidewell.platform;

import dev.pmesh.checker.Provenance;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.query.QueryClient.RowReader;
import dev.pmesh.tidewell.workload.Flow;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * All that differs between a guarded service and the baseline. Everything above this seam, such as
 * threads, pools, batching and settings, is the same code on both sides. Calls, emits and
 * deliveries start on the event loop, so none of them may wait.
 */
public interface Platform extends AutoCloseable {
  /** The unit of work that the running handler was called for. */
  Unit current();

  /** A new unit of work that holds no data. */
  Unit unlabelled();

  ServerBuilder<?> server(InetSocketAddress address, EventLoop loop);

  NettyChannelBuilder channel(String service, List<String> addresses);

  Emitter emitter(String bootstrap, Map<String, Object> settings);

  Subscription subscribe(String bootstrap, Flow.Consumer consumer, Subscriber subscriber);

  SqlClient database(List<String> replicas);

  default RowLabels rowLabels() {
    return RowLabels.NONE;
  }

  /** Where warehouse queries go: to the query engine if there is one, else to the database. */
  Warehouse warehouse(List<String> replicas, List<String> engines);

  Sink sink(String name, Path file) throws IOException;

  @Override
  void close();

  /** A Kafka producer. */
  interface Emitter {
    /** The callback also hears of a block or refusal, once that may be known. */
    void send(Unit unit, ProducerRecord<byte[], byte[]> record, Callback callback);

    void close(Duration limit);
  }

  /** A consumer's code. A batch that throws or fails comes again, with all later ones. */
  interface Subscriber {
    /** So many batches may be unfinished at once. */
    int MOST_BATCHES = 512;

    CompletionStage<?> handle(Input batch);

    /** Whether it stores each record under its member, in a run with consent. */
    default boolean keepsMembersApart() {
      return false;
    }

    void skipped(int partition, long offset, String auditId);
  }

  /** A running consumer. */
  interface Subscription {
    void rewind(Instant to);

    void close();
  }

  /** Runs a query over a range of members. */
  interface Warehouse {
    List<Provenance> query(String sql, RowReader<Provenance> reader, long first, long last)
        throws SQLException;
  }

  /** A file that takes what the current unit of work delivers. */
  interface Sink {
    /** Null if it is written, and otherwise the block or refusal, once that may be known. */
    @Nullable CompletionStage<? extends Throwable> tryWrite(byte[] bytes) throws IOException;
  }
}
