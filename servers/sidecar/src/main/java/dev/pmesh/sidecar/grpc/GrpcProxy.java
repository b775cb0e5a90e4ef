package dev.pmesh.sidecar.grpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.grpc.ProgramGrpc;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Line;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes the program's gRPC calls to the service that their authority names. Its clients come
 * through HTTP_PROXY with CONNECT, and gRPC's server cannot adopt a socket, so their bytes are
 * copied to a port of its own.
 */
public final class GrpcProxy implements Door.Service, Closeable {

  private final Owner sidecar = Owner.process(ProcessHandle.current());
  private final Set<SocketAddress> tunnels = ConcurrentHashMap.newKeySet();
  private final EventLoop loop = new EventLoop();
  private final Program program;
  private final Map<String, ManagedChannel> services;
  private final Server server;

  /** Takes the {@code host:port} of each service's instances. */
  public GrpcProxy(Enforcer enforcer, Program program, Map<String, List<String>> addresses)
      throws IOException {
    this.program = program;
    this.services =
        Maps.toMap(
            addresses.keySet(),
            name ->
                loop.carry(
                        MeshGrpc.channelBuilder(
                            enforcer, name, requireNonNull(addresses.get(name))))
                    .maxInboundMessageSize(Relay.MAX_MESSAGE_BYTES)
                    .maxInboundMetadataSize(Relay.MAX_METADATA_BYTES)
                    .build());
    this.server =
        loop.serve(ProgramGrpc.server(Door.loopback(0)))
            // Its pings cost little here, and are not for the sidecar to judge.
            .permitKeepAliveTime(0, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .maxInboundMessageSize(Relay.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(Relay.MAX_METADATA_BYTES)
            .fallbackHandlerRegistry(
                Relay.allMethods(
                    method ->
                        ProgramGrpc.guard(
                            ServerMethodDefinition.create(method, this::pass), this::caller)))
            .build()
            .start();
  }

  private @Nullable Link caller(Attributes transport, Metadata headers) {
    Link caller = program.peer(headers.get(Relay.TOKEN));
    // A program may pass on all the metadata that it was given.
    Relay.strip(headers);
    return tunnels.contains(transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)) ? caller : null;
  }

  private Relay pass(ServerCall<byte[], byte[]> call, Metadata headers) {
    String name = HostAndPort.fromString(Strings.nullToEmpty(call.getAuthority())).getHost();
    ManagedChannel service = services.get(name);
    if (service == null) {
      throw program.unknownDestination(name, Zone.current());
    }
    return new Relay(call, service, () -> {}).start(headers);
  }

  @Override
  public void serve(Line outer) throws IOException {
    Line inner = Line.to(server.getPort(), sidecar);
    SocketAddress address = inner.socket().getLocalSocketAddress();
    tunnels.add(address);
    Thread back = new Thread(() -> copy(inner, outer, () -> {}), "pmesh-sidecar-tunnel");
    back.start();
    copy(outer, inner, () -> tunnels.remove(address));
  }

  private static void copy(Line from, Line to, Runnable beforeClosing) {
    try {
      from.input().transferTo(to.socket().getOutputStream());
    } catch (IOException ended) {
      // The other end learns of it below.
    } finally {
      beforeClosing.run();
      to.cut();
    }
  }

  @Override
  public void close() {
    server.shutdownNow();
    services.values().forEach(ManagedChannel::shutdownNow);
    loop.close();
  }
}
