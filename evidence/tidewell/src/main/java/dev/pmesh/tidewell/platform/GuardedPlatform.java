package dev.pmesh.tidewell.platform;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.FileSink;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.GuardedProducer;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.query.QueryClient;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Flow;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A service on the mesh, through its public API. */
public final class GuardedPlatform implements Platform {

  private final Enforcer enforcer;
  private final Beliefs categories;

  /** Takes over an enforcer that holds a lease. */
  public GuardedPlatform(Enforcer enforcer, Truths truths) {
    this.enforcer = enforcer;
    this.categories = new Beliefs(awaitPolicy(enforcer), truths);
  }

  /** A first lease can lapse at once on a machine where a whole fleet is starting. */
  private static Policy awaitPolicy(Enforcer enforcer) {
    for (int triesLeft = 600; ; triesLeft--) {
      try {
        return enforcer.gate().policy();
      } catch (RefusedException noLease) {
        if (triesLeft == 0) {
          throw noLease;
        }
        RunClock.now().sleep(0.1);
      }
    }
  }

  @Override
  public Unit current() {
    return new GuardedUnit(enforcer, Zone.current(), categories);
  }

  @Override
  public Unit unlabelled() {
    return new GuardedUnit(
        enforcer, enforcer.gate().open(Label.PUBLIC, "the start", null), categories);
  }

  @Override
  public ServerBuilder<?> server(InetSocketAddress address, EventLoop loop) {
    return MeshGrpc.server(enforcer, address).transport(loop::serve);
  }

  @Override
  public NettyChannelBuilder channel(String service, List<String> addresses) {
    return MeshGrpc.channelBuilder(enforcer, service, addresses);
  }

  @Override
  public Emitter emitter(String bootstrap, Map<String, Object> settings) {
    GuardedProducer<byte[], byte[]> producer =
        new GuardedKafka(enforcer, bootstrap)
            .producer(new ByteArraySerializer(), new ByteArraySerializer(), settings);
    return new Emitter() {
      @Override
      public void send(Unit unit, ProducerRecord<byte[], byte[]> r, Callback callback) {
        Denial denial = producer.trySend(((GuardedUnit) unit).zone(), r, callback);
        if (denial != null) {
          var unused = denial.settled().thenAccept(denied -> callback.onCompletion(null, denied));
        }
      }

      @Override
      public void close(Duration limit) {
        producer.close(limit);
      }
    };
  }

  @Override
  public Subscription subscribe(String bootstrap, Flow.Consumer flow, Subscriber subscriber) {
    var builder =
        new GuardedKafka(enforcer, bootstrap)
            .consumer(flow.name(), new ByteArrayDeserializer(), new ByteArrayDeserializer())
            .topics(flow.topic())
            .onBlocked(b -> subscriber.skipped(b.partition(), b.offset(), b.auditId().toString()));
    Duration wait = Duration.ofMillis(flow.maxWaitMillis());
    int calls = Subscriber.MOST_BATCHES;
    GuardedConsumer consumer =
        subscriber.keepsMembersApart()
            ? builder.startSealedBatchesAsync(
                flow.batch(), wait, calls, batch -> SealedInput.handOver(batch, subscriber))
            : builder.startBatchesAsync(
                flow.batch(), wait, calls, batch -> subscriber.handle(() -> batch));
    return new Subscription() {
      @Override
      public void rewind(Instant to) {
        var unused = consumer.rewind(to);
      }

      @Override
      public void close() {
        consumer.close();
      }
    };
  }

  @Override
  public SqlClient database(List<String> replicas) {
    return Pools.client(Postgres.dataSource(replicas, enforcer.credentials())).build(enforcer);
  }

  @Override
  public Warehouse warehouse(List<String> replicas, List<String> engines) {
    return QueryClient.connect(enforcer, PolicyText.ENGINE, engines)::query;
  }

  @Override
  public Sink sink(String name, Path file) throws IOException {
    FileSink sink = FileSink.open(enforcer, name, file);
    return bytes -> {
      // The baseline does not wait for the disk either.
      Denial denial = sink.tryAppend(bytes);
      return denial == null ? null : denial.settled();
    };
  }

  @Override
  public void close() {
    enforcer.close();
  }
}
