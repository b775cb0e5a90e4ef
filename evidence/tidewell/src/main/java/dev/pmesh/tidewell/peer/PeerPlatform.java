package dev.pmesh.tidewell.peer;

import dev.pmesh.checker.Provenance;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.platform.PlainPlatform;
import dev.pmesh.tidewell.platform.Platform;
import dev.pmesh.tidewell.platform.RowLabels;
import dev.pmesh.tidewell.platform.Unit;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * What a company would assemble in place of the mesh: the baseline, with labels in OpenTelemetry
 * baggage, accumulo-access deciding at each hop, and each block written to a replicated Kafka topic
 * before it takes effect. It has no fence. See journal/peer.md.
 */
public final class PeerPlatform implements Platform {
  private static final Pattern JOINED_TABLE = Pattern.compile("(t\\d+)\\.truth");

  private final Platform plain;
  private final BlockTopic blocks;
  private final Checks checks;
  private final LabelColumn column;
  private final Function<Label, Provenance> beliefs;

  public PeerPlatform(
      Credentials credentials, RunFolder folder, Workload workload, Plan plan, String service) {
    this.plain = new PlainPlatform(credentials);
    this.blocks = new BlockTopic(credentials, plan.queues().get(0), service);
    this.checks = new Checks(workload, service, blocks);
    this.column = new LabelColumn(workload.tables().values(), checks);
    Truths truths = new Truths(workload.rules());
    this.beliefs = label -> label.belief(truths);
    Thread changes =
        new Thread(() -> checks.followPolicy(plan.clock(), folder.awaitStart(plan.clock())));
    changes.setDaemon(true);
    changes.start();
  }

  private PeerUnit unit(Label label) {
    return new PeerUnit(checks, beliefs, label);
  }

  @Override
  public Unit current() {
    return PeerUnit.current();
  }

  @Override
  public Unit unlabelled() {
    return unit(Label.EMPTY);
  }

  @Override
  public ServerBuilder<?> server(InetSocketAddress address, EventLoop loop) {
    return plain.server(address, loop).intercept(new Interceptors.Serving(this::unit));
  }

  @Override
  public NettyChannelBuilder channel(String service, List<String> addresses) {
    return plain.channel(service, addresses).intercept(new Interceptors.Calling(checks, service));
  }

  @Override
  public Emitter emitter(String bootstrap, Map<String, Object> settings) {
    Emitter producer = plain.emitter(bootstrap, settings);
    return new Emitter() {
      @Override
      public void send(Unit unit, ProducerRecord<byte[], byte[]> r, Callback callback) {
        Label label = ((PeerUnit) unit).held();
        var block = checks.check(label, r.topic());
        if (block != null) {
          var unused =
              block.whenComplete(
                  (denied, lost) ->
                      callback.onCompletion(
                          null, lost == null ? denied : new CompletionException(lost)));
          return;
        }
        // A send that found no room comes again with the same record.
        r.headers().remove(Label.HEADER).add(Label.HEADER, label.headerBytes());
        producer.send(unit, r, callback);
      }

      @Override
      public void close(Duration limit) {
        producer.close(limit);
      }
    };
  }

  @Override
  public Subscription subscribe(String bootstrap, Flow.Consumer consumer, Subscriber subscriber) {
    return plain.subscribe(bootstrap, consumer, new Screening(checks, this::unit, subscriber));
  }

  @Override
  public SqlClient database(List<String> replicas) {
    return plain.database(replicas);
  }

  @Override
  public RowLabels rowLabels() {
    return column;
  }

  /** Each joined table's label comes after the columns that were asked for. */
  @Override
  public Warehouse warehouse(List<String> replicas, List<String> engines) {
    Warehouse database = plain.warehouse(replicas, engines);
    return (sql, reader, first, last) -> {
      List<String> added =
          JOINED_TABLE.matcher(sql).results().map(t -> ", " + t.group(1) + ".label").toList();
      Set<Label> labels = new HashSet<>();
      List<Provenance> rows =
          database.query(
              sql.replace(" FROM ", String.join("", added) + " FROM "),
              row -> {
                for (int table = 1; table <= added.size(); table++) {
                  labels.add(Label.parse(row.getString(2 * added.size() + table)));
                }
                return reader.read(row);
              },
              first,
              last);
      Checks.await(PeerUnit.current().receive(Label.join(labels)));
      return rows;
    };
  }

  @Override
  public Sink sink(String name, Path file) throws IOException {
    Sink sink = plain.sink(name, file);
    return bytes -> {
      var block = checks.check(PeerUnit.current().held(), name);
      return block == null ? sink.tryWrite(bytes) : block;
    };
  }

  @Override
  public void close() {
    blocks.close();
  }
}
