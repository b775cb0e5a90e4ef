package dev.pmesh.cli.sidecar;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Topology;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.sidecar.Sidecar;
import dev.pmesh.sidecar.program.Owner;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Option;

/** A mixin that says what a program behind a sidecar serves and calls. */
public final class SidecarOptions {
  @Option(
      names = "--serve-http",
      paramLabel = "HOST:PORT=PORT",
      description =
          "Take the mesh's HTTP requests there, for this port of the program's on 127.0.0.1.")
  private Map<String, Integer> serveHttp = new LinkedHashMap<>();

  @Option(names = "--serve-grpc", paramLabel = "HOST:PORT=PORT", description = "The same for gRPC.")
  private Map<String, Integer> serveGrpc = new LinkedHashMap<>();

  @Option(
      names = "--call-http",
      paramLabel = "SERVICE=HOST:PORT,...",
      description = "The instances that the program calls as http://SERVICE.")
  private Map<String, String> callHttp = new LinkedHashMap<>();

  @Option(
      names = "--call-grpc",
      paramLabel = "SERVICE=HOST:PORT,...",
      description = "The same for gRPC.")
  private Map<String, String> callGrpc = new LinkedHashMap<>();

  /**
   * Where the mesh is.
   *
   * @param brokers null if there are none
   */
  public record Mesh(
      Credentials credentials,
      List<String> control,
      @Nullable String brokers,
      List<PGSimpleDataSource> databases) {
    /** A local cluster, with its first Kafka cluster and all its databases. */
    public static Mesh of(ClusterFolder cluster, Credentials credentials) {
      Topology topology = cluster.topology();
      return new Mesh(
          credentials,
          topology.controlAddresses(),
          topology.shape().queues() > 0 ? topology.queue(0).bootstrap() : null,
          IntStream.range(0, topology.shape().shards())
              .mapToObj(shard -> Postgres.dataSource(cluster.shard(shard), credentials))
              .toList());
    }
  }

  public boolean areGiven() {
    return !Stream.of(serveHttp, serveGrpc, callHttp, callGrpc).allMatch(Map::isEmpty);
  }

  /**
   * Starts a sidecar, and gives its program's variables.
   *
   * @param firstPort of the proxy, then Kafka, then each database; 0 for free ones
   * @param parts takes all that is to be closed once the program has ended
   */
  public Map<String, String> start(Mesh mesh, Owner owner, int firstPort, Closer parts)
      throws IOException {
    Map<String, List<String>> http = instances(callHttp);
    Map<String, List<String>> grpc = instances(callGrpc);
    IntUnaryOperator port = offset -> firstPort == 0 ? 0 : firstPort + offset;
    JavaAgent.doWithout();
    Enforcer enforcer = Enforcer.connect(mesh.credentials().dir(), mesh.control());
    parts.register(enforcer::close);
    Sidecar sidecar = parts.register(new Sidecar(enforcer, owner));
    sidecar.proxy(port.applyAsInt(0), http, grpc);
    if (mesh.brokers() != null) {
      sidecar.kafka(port.applyAsInt(1), mesh.brokers());
    }
    for (int i = 0; i < mesh.databases().size(); i++) {
      sidecar.database(port.applyAsInt(2 + i), mesh.databases().get(i));
    }
    for (Map.Entry<String, Integer> served : serveHttp.entrySet()) {
      sidecar.serveHttp(address(served.getKey()), served.getValue());
    }
    for (Map.Entry<String, Integer> served : serveGrpc.entrySet()) {
      sidecar.serveGrpc(address(served.getKey()), served.getValue());
    }
    return sidecar.environment();
  }

  private static Map<String, List<String>> instances(Map<String, String> services) {
    return Map.copyOf(
        Maps.transformValues(
            services,
            all ->
                Splitter.on(',').splitToStream(all).map(one -> withPort(one).toString()).toList()));
  }

  private static InetSocketAddress address(String text) {
    HostAndPort address = withPort(text);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }

  private static HostAndPort withPort(String text) {
    HostAndPort address = HostAndPort.fromString(text);
    Preconditions.checkArgument(
        address.hasPort() && !address.getHost().isEmpty(), "'%s' is not HOST:PORT", text);
    return address;
  }
}
