package dev.pmesh.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.TransferContract;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Sidecars, the programs behind them and the servers around them, all ended with one test. */
final class Rig implements AutoCloseable {
  static final InetSocketAddress ANY_PORT = Door.loopback(0);
  static final MethodDescriptor<String, String> UNARY =
      method(MethodDescriptor.MethodType.UNARY, "test/One");
  static final MethodDescriptor<String, String> STREAM =
      method(MethodDescriptor.MethodType.BIDI_STREAMING, "test/Many");

  private final Closer parts = Closer.create();

  /** A process that is spoken to in lines. */
  record Running(Process process) {
    String line() throws IOException {
      return process.inputReader().readLine();
    }

    int port() throws IOException {
      return Integer.parseInt(line());
    }

    void tell(String line) throws IOException {
      process.outputWriter().append(line).append('\n').flush();
    }

    /** The rest of its output, once it has ended well. */
    List<String> lines() throws InterruptedException {
      List<String> lines = process.inputReader().lines().toList();
      assertThat(process.waitFor()).as("the exit code after %s", lines).isZero();
      return lines;
    }
  }

  <T extends AutoCloseable> T keep(T part) {
    parts.register(() -> ((TransferContract.Step) part::close).runUnchecked());
    return part;
  }

  /** A new instance of a service, whose program is this process and its children. */
  Sidecar sidecar(TestMesh mesh, String service) {
    return keep(new Sidecar(mesh.newEnforcer(service), Owner.process(ProcessHandle.current())));
  }

  /** Runs Debian's Python. The test is skipped if that lacks the modules. */
  Running python(
      Map<String, String> environment, String modules, String script, String... arguments)
      throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")), "Python is not installed");
    String imports =
        "try: import os, sys, "
            + modules
            + "\nexcept ImportError: print('missing')\nprint('imported')\n";
    Running python =
        start(
            environment,
            Lists.asList(
                "/usr/bin/python3", "-uc", ObjectArrays.concat(imports + script, arguments)));
    assumeTrue(!"missing".equals(python.line()), "Python lacks one of " + modules);
    return python;
  }

  Running start(Map<String, String> environment, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().retainAll(Set.of("PATH"));
    builder.environment().putAll(environment);
    builder.environment().put("OPENBLAS_NUM_THREADS", "1");
    Process process = builder.start();
    parts.register(process::destroyForcibly);
    return new Running(process);
  }

  /** Posts a text, and throws the block or refusal of either side. */
  static String post(MeshHttpClient client, URI uri, HttpRequest.BodyPublisher body)
      throws Exception {
    try {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(uri).POST(body).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? response.body() : "status " + response.statusCode();
    } catch (IOException e) {
      throw requireNonNullElse(FlowException.behind(e), e);
    }
  }

  static String call(Channel channel, String request) {
    try {
      return ClientCalls.blockingUnaryCall(
          channel, UNARY, CallOptions.DEFAULT.withWaitForReady(), request);
    } catch (StatusRuntimeException e) {
      throw MeshGrpc.outcome(e).map(RuntimeException.class::cast).orElse(e);
    }
  }

  Channel channel(Enforcer from, String to, int port) {
    ManagedChannel channel = MeshGrpc.channel(from, to, List.of("127.0.0.1:" + port));
    parts.register(channel::shutdownNow);
    return channel;
  }

  /** Serves {@link #UNARY}, and gives the port. */
  int serve(ServerBuilder<?> builder, UnaryOperator<String> answer) throws IOException {
    Server server =
        builder
            .addService(
                ServerServiceDefinition.builder("test")
                    .addMethod(
                        UNARY,
                        ServerCalls.asyncUnaryCall(
                            (request, replies) -> {
                              replies.onNext(answer.apply(request));
                              replies.onCompleted();
                            }))
                    .build())
            .build()
            .start();
    parts.register(server::shutdownNow);
    return server.getPort();
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }

  private static MethodDescriptor<String, String> method(
      MethodDescriptor.MethodType type, String name) {
    var text =
        new MethodDescriptor.Marshaller<String>() {
          @Override
          public InputStream stream(String value) {
            return new ByteArrayInputStream(value.getBytes(UTF_8));
          }

          @Override
          public String parse(InputStream bytes) {
            return new BufferedReader(new InputStreamReader(bytes, UTF_8))
                .lines()
                .collect(Collectors.joining("\n"));
          }
        };
    return MethodDescriptor.newBuilder(text, text).setType(type).setFullMethodName(name).build();
  }
}
