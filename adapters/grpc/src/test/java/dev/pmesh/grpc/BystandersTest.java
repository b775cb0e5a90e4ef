package dev.pmesh.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** What gRPC shows of a call outside its zone, to tracers and to its own loggers. */
class BystandersTest extends MeshFixture {
  private static final String FAITH = "pastafarian";
  private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  private final List<String> seen = new CopyOnWriteArrayList<>();

  private static Metadata headers(String segment) {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("segment", Metadata.ASCII_STRING_MARSHALLER), segment);
    headers.put(Metadata.Key.of("traceparent", Metadata.ASCII_STRING_MARSHALLER), TRACE);
    return headers;
  }

  /** The faith is in the headers, the request, the status and the trailers. */
  private void callWithAFaith(MeshServerBuilder server, CallOptions options) throws IOException {
    server.addService(
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (faith, reply) ->
                    reply.onError(
                        Status.NOT_FOUND
                            .withDescription("nobody is " + faith)
                            .asException(headers(faith))))));
    Channel channel =
        rig.open(MeshGrpc.channelBuilder(profiles, matchmaking.service(), rig.start(server)));
    try (Scope request = profiles.enter("entry")) {
      String faith = readFaith();
      Channel with =
          ClientInterceptors.intercept(
              channel, MetadataUtils.newAttachHeadersInterceptor(headers(faith)));
      assertThatThrownBy(() -> ClientCalls.blockingUnaryCall(with, Rig.UNARY, options, faith))
          .hasMessage("NOT_FOUND: nobody is " + FAITH);
    }
  }

  @Test
  void tracersSeeCodesAndTheTracesIds() throws IOException {
    var ofServer =
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            seen.add("began " + headers);
            return new ServerStreamTracer() {
              @Override
              public void streamClosed(Status status) {
                seen.add("server " + status);
              }
            };
          }
        };
    var ofClient =
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
              @Override
              public void inboundTrailers(Metadata trailers) {
                seen.add("trailers " + trailers);
              }

              @Override
              public void streamClosed(Status status) {
                seen.add("client " + status);
              }
            };
          }
        };
    callWithAFaith(
        MeshGrpc.server(matchmaking, Rig.LOOPBACK).addStreamTracerFactory(ofServer),
        CallOptions.DEFAULT.withStreamTracerFactory(ofClient));
    await().atMost(PATIENCE).until(() -> seen.size() == 4);
    assertThat(seen.toString())
        .contains(TRACE, "server Status{code=NOT_FOUND", "client Status{code=NOT_FOUND")
        .doesNotContain(FAITH);
  }

  @Test
  void theTransportsDebugLogShowsNoFrames() throws IOException {
    AppenderBase<ILoggingEvent> lines =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            seen.add(event.getFormattedMessage());
          }
        };
    lines.start();
    List<Logger> loggers =
        List.of(
            (Logger) LoggerFactory.getLogger("io.grpc.netty"),
            (Logger) LoggerFactory.getLogger("com.acme"));
    Runnable unguard = JavaAgent.get().guard(profiles.gate());
    try {
      for (Logger logger : loggers) {
        logger.setAdditive(false);
        logger.setLevel(Level.DEBUG);
        logger.addAppender(lines);
      }
      loggers.get(0).info("the transport's news");
      loggers.get(1).debug("the application's detail");
      callWithAFaith(MeshGrpc.server(matchmaking, Rig.LOOPBACK), CallOptions.DEFAULT);
    } finally {
      loggers.forEach(Logger::detachAndStopAllAppenders);
      unguard.run();
    }
    assertThat(seen.toString())
        .contains(
            "the transport's news", "the application's detail", "it may quote a connection's bytes")
        .doesNotContain(FAITH, HexFormat.of().formatHex(FAITH.getBytes(UTF_8)));
  }
}
