package dev.pmesh.sidecar;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.query.QueryEngine;
import dev.pmesh.sidecar.grpc.GrpcFront;
import dev.pmesh.sidecar.grpc.GrpcProxy;
import dev.pmesh.sidecar.http.HttpFront;
import dev.pmesh.sidecar.http.HttpProxy;
import dev.pmesh.sidecar.kafka.KafkaProxy;
import dev.pmesh.sidecar.program.Birthmark;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Stands between a program with no enforcer and the mesh. The program speaks stock protocols to it
 * on loopback, and all that passes is labelled and checked. See {@link Program} for the rule.
 */
public final class Sidecar implements Closeable {
  private final Enforcer enforcer;
  private final Owner owner;
  private final Program program;
  private final Closer parts = Closer.create();
  private final Map<String, String> environment = new LinkedHashMap<>();
  private int databases;

  /** A sidecar with no ports yet. Each method below opens one, and takes 0 for any that is free. */
  public Sidecar(Enforcer enforcer, Owner owner) {
    this.enforcer = enforcer;
    this.owner = owner;
    environment.putAll(Birthmark.of(enforcer, owner));
    this.program = parts.register(new Program(enforcer, owner));
  }

  /** Lets the program call services, whose instances are given as {@code host:port}. */
  public void proxy(int port, Map<String, List<String>> http, Map<String, List<String>> grpc)
      throws IOException {
    GrpcProxy tunnel =
        grpc.isEmpty() ? null : parts.register(new GrpcProxy(enforcer, program, grpc));
    Door door =
        parts.register(new Door(port, owner, new HttpProxy(enforcer, program, http, tunnel)));
    // Clients differ in which of these they read.
    for (String name : List.of("HTTP_PROXY", "http_proxy", "grpc_proxy")) {
      environment.put(name, "http://" + Door.HOST + ":" + door.port());
    }
  }

  /** Lets the program use brokers, given as {@code host:port,...}. */
  public void kafka(int port, String brokers) throws IOException {
    kafka(port, brokers, enforcer.credentials());
  }

  void kafka(int port, String brokers, Credentials as) throws IOException {
    KafkaProxy proxy = parts.register(new KafkaProxy(as, program, owner, brokers, port));
    environment.put("KAFKA_BOOTSTRAP_SERVERS", Door.HOST + ":" + proxy.port());
  }

  /** Lets the program use one more enrolled database. */
  public void database(int port, PGSimpleDataSource database) throws IOException {
    QueryEngine engine =
        QueryEngine.forProgram(enforcer, database, Door.loopback(port), program.peer(), owner::has);
    parts.register(engine::close);
    // With the user as a parameter, it is JDBC's URL too.
    String url = "postgresql://" + Door.HOST + ":" + engine.port() + "/pmesh?user=pmesh";
    environment.putIfAbsent("DATABASE_URL", url);
    environment.put("DATABASE_URL_" + databases++, url);
  }

  /**
   * Takes HTTP requests for the program's port on loopback, and gives the port that it listens on.
   */
  @CanIgnoreReturnValue
  public int serveHttp(InetSocketAddress address, int programPort) throws IOException {
    return parts.register(new HttpFront(enforcer, program, owner, address, programPort)).port();
  }

  /** As {@link #serveHttp}, for gRPC. */
  @CanIgnoreReturnValue
  public int serveGrpc(InetSocketAddress address, int programPort) throws IOException {
    return parts.register(new GrpcFront(enforcer, program, owner, address, programPort)).port();
  }

  /** The variables by which the program finds its sidecar. */
  public Map<String, String> environment() {
    return ImmutableMap.copyOf(environment);
  }

  /** Cuts the program off. The enforcer stays its caller's to close. */
  @Override
  public void close() throws IOException {
    parts.close();
  }
}
