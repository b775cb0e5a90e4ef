package dev.pmesh.tidewell.platform;

import dev.pmesh.checker.Provenance;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.grpc.Fleet;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.SilentBrokers;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.tidewell.workload.Flow;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The baseline: the same transports, TLS and durability, with no labels, checks or audit. */
public final class PlainPlatform implements Platform {
  private final Credentials credentials;

  public PlainPlatform(Credentials credentials) {
    this.credentials = credentials;
  }

  @Override
  public Unit current() {
    return PlainUnit.INSTANCE;
  }

  @Override
  public Unit unlabelled() {
    return PlainUnit.INSTANCE;
  }

  @Override
  public ServerBuilder<?> server(InetSocketAddress address, EventLoop loop) {
    return loop.serve(GrpcTls.server(address, credentials));
  }

  @Override
  public NettyChannelBuilder channel(String service, List<String> addresses) {
    return Fleet.channelBuilder(credentials, service, addresses);
  }

  @Override
  public Emitter emitter(String bootstrap, Map<String, Object> settings) {
    Map<String, Object> all = KafkaSettings.producer(credentials, bootstrap);
    all.putAll(settings);
    var producer =
        SilentBrokers.leftBy(
            new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer()));
    return new Emitter() {
      @Override
      public void send(Unit unit, ProducerRecord<byte[], byte[]> r, Callback callback) {
        var unused = producer.send(r, callback);
      }

      @Override
      public void close(Duration limit) {
        producer.close(limit);
      }
    };
  }

  @Override
  public Subscription subscribe(String bootstrap, Flow.Consumer consumer, Subscriber subscriber) {
    return new PlainConsumer(
        KafkaSettings.consumer(credentials, bootstrap, consumer.name()), consumer, subscriber);
  }

  @Override
  public SqlClient database(List<String> replicas) {
    var source = Postgres.dataSource(replicas, credentials);
    // The guard sends a batch as one statement, and this is the driver's way to do the like.
    source.setReWriteBatchedInserts(true);
    return Pools.client(source).buildUnguarded();
  }

  /** The query engine exists only to guard, so the baseline has none. */
  @Override
  public Warehouse warehouse(List<String> replicas, List<String> engines) {
    DataSource pool = Pools.of(Postgres.dataSource(replicas, credentials));
    return (sql, reader, first, last) -> {
      try (Connection connection = pool.getConnection();
          PreparedStatement select = connection.prepareStatement(sql)) {
        select.setLong(1, first);
        select.setLong(2, last);
        List<Provenance> rows = new ArrayList<>();
        try (ResultSet result = select.executeQuery()) {
          while (result.next()) {
            rows.add(reader.read(result));
          }
        }
        return rows;
      }
    };
  }

  @Override
  public Sink sink(String name, Path file) throws IOException {
    FileOutputStream out = new FileOutputStream(file.toFile(), true);
    return bytes -> {
      out.write(bytes);
      return null;
    };
  }

  @Override
  public void close() {}
}
