package dev.pmesh.sidecar.grpc;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.grpc.ProgramGrpc;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import io.grpc.Attributes;
import io.grpc.ClientInterceptors;
import io.grpc.ClientTransportFilter;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/** Where the mesh calls the program over gRPC. */
public final class GrpcFront implements Closeable {
  /** Its own, as the first hand-over of a category waits for the roots. */
  private final EventLoop loop = new EventLoop();

  private final Program program;
  private final ManagedChannel toProgram;
  private final Server server;

  /** Listens on an address, for the program's server on a port of loopback. */
  public GrpcFront(
      Enforcer enforcer, Program program, Owner owner, InetSocketAddress address, int port)
      throws IOException {
    this.program = program;
    this.toProgram =
        loop.carry(ProgramGrpc.channel(Door.loopback(port)))
            .maxInboundMessageSize(Relay.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(Relay.MAX_METADATA_BYTES)
            .disableRetry()
            .addTransportFilter(
                new ClientTransportFilter() {
                  @Override
                  public Attributes transportReady(Attributes transport) {
                    try {
                      owner.requireReached(
                          Door.loopback(port),
                          (InetSocketAddress)
                              Objects.requireNonNull(
                                  transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)));
                      return transport;
                    } catch (ConnectException stranger) {
                      LoggerFactory.getLogger(GrpcFront.class)
                          .warn("A call failed: {}", stranger.getMessage());
                      throw Status.UNAVAILABLE.withCause(stranger).asRuntimeException();
                    }
                  }
                })
            .build();
    this.server =
        MeshGrpc.server(enforcer, address)
            .transport(loop::serve)
            .maxInboundMessageSize(Relay.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(Relay.MAX_METADATA_BYTES)
            .fallbackHandlerRegistry(
                Relay.allMethods(method -> ServerMethodDefinition.create(method, this::pass)))
            .build();
    try {
      server.start();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private Relay pass(ServerCall<byte[], byte[]> call, Metadata headers) {
    if (toProgram.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      // A program that is slow to start would otherwise be tried again only after minutes.
      toProgram.enterIdle();
    }
    Program.Request request = program.newRequest();
    Relay.strip(headers);
    String token = request.token();
    if (token != null) {
      headers.put(Relay.TOKEN, token);
    }
    return new Relay(
            call,
            ClientInterceptors.intercept(toProgram, ProgramGrpc.guard(request.peer())),
            request::close)
        .start(headers);
  }

  public int port() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.shutdownNow();
    toProgram.shutdownNow();
    loop.close();
  }
}
