package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.sidecar.program.Owner;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** Python's gRPC as a server and as a client, between Java services. */
class PythonGrpcTest extends Scenario {
  /** A request is the name of the service to call, with all the metadata that came with it. */
  private static final String SERVER =
      """
      def one(request, context):
          if request == b'fail':
              context.abort(grpc.StatusCode.NOT_FOUND, 'no such quaker')
          try:
              with grpc.insecure_channel(request.decode()) as channel:
                  return channel.unary_unary('/test/One')(b'hello', metadata=context.invocation_metadata())
          except grpc.RpcError as e:
              return e.code().name.encode()
      server = grpc.server(concurrent.futures.ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler('test', {
          'One': grpc.unary_unary_rpc_method_handler(one),
          'Many': grpc.stream_stream_rpc_method_handler(lambda all, context: (each.upper() for each in all))})])
      port = server.add_insecure_port('127.0.0.1:0')
      server.start()
      print(port)
      server.wait_for_termination()
      """;

  private Channel start(String service, Sidecar sidecar) throws Exception {
    Map<String, List<String>> services = new HashMap<>();
    for (String name : List.of("matcher", "ads")) {
      services.put(
          name,
          List.of(
              "127.0.0.1:"
                  + rig.serve(MeshGrpc.server(mesh.enforcer(name), Rig.ANY_PORT), this::labelled)));
    }
    sidecar.proxy(0, Map.of(), services);
    int program = rig.python(sidecar.environment(), "concurrent.futures, grpc", SERVER).port();
    return rig.channel(gateway, service, sidecar.serveGrpc(Rig.ANY_PORT, program));
  }

  @Test
  void aFaithPassesToMatchmakingAndIsKeptFromAdsAfterwards() throws Exception {
    Channel model = start("model", rig.sidecar(mesh, "model"));
    assertThat(request("open", () -> Rig.call(model, "ads"))).isEqualTo("hello [] []");
    assertThat(request("open", () -> Rig.call(model, "scorer"))).isEqualTo("PERMISSION_DENIED []");
    assertThat(request("faith", () -> Rig.call(model, "matcher")))
        .isEqualTo("hello [religion] [religion]");
    assertThat(request("open", () -> Rig.call(model, "ads")))
        .isEqualTo("PERMISSION_DENIED [religion]");
    assertThat(request("open", () -> catchThrowable(() -> Rig.call(model, "fail")).getMessage()))
        .isEqualTo("NOT_FOUND: no such quaker [religion]");
    assertThat(blockedDestinations()).containsExactly("scorer", "ads");

    mesh.apply(TIGHTER);
    assertThatThrownBy(() -> request("open", () -> Rig.call(model, "matcher")))
        .isInstanceOf(BlockedException.class);
  }

  @Test
  void aChannelMayNameThePortOfHttp() throws Exception {
    Channel scorer = start("scorer", rig.sidecar(mesh, "scorer"));
    assertThat(request("faith", () -> Rig.call(scorer, "matcher:80")))
        .isEqualTo("hello [religion] [religion]");
    assertThat(request("faith", () -> Rig.call(scorer, "ads:80")))
        .isEqualTo("PERMISSION_DENIED [religion]");
  }

  @Test
  void aTokenInTheMetadataKeepsRequestsApart() throws Exception {
    Channel scorer = start("scorer", rig.sidecar(mesh, "scorer"));
    assertThat(request("faith", () -> Rig.call(scorer, "ads")))
        .isEqualTo("PERMISSION_DENIED [religion]");
    assertThat(request("open", () -> Rig.call(scorer, "ads"))).isEqualTo("hello [] []");
  }

  @Test
  void aStreamPassesWholeAndInOrder() throws Exception {
    Channel model = start("model", rig.sidecar(mesh, "model"));
    List<String> sent = IntStream.range(0, 200).mapToObj(i -> i + "x".repeat(20_000)).toList();
    List<String> got = new ArrayList<>();
    CompletableFuture<Status> end = new CompletableFuture<>();
    try (Scope scope = gateway.enter("open")) {
      ClientCall<String, String> call =
          model.newCall(Rig.STREAM, CallOptions.DEFAULT.withWaitForReady());
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onMessage(String reply) {
              got.add(reply);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              end.complete(status);
            }
          },
          new Metadata());
      call.request(Integer.MAX_VALUE);
      Zone.current().join(mesh.label("religion"), "table");
      sent.forEach(call::sendMessage);
      call.halfClose();
      assertThat(end.get().getCode()).isEqualTo(Status.Code.OK);
    }
    assertThat(got.equals(Lists.transform(sent, Ascii::toUpperCase))).isTrue();
    assertThat(request("open", () -> Rig.call(model, "ads")))
        .isEqualTo("PERMISSION_DENIED [religion]");
  }

  @Test
  void anotherProcessOnTheProgramsPortGetsNoCall() throws Exception {
    ProcessHandle own = rig.start(Map.of(), List.of("cat")).process().toHandle();
    Channel model =
        start("model", rig.keep(new Sidecar(mesh.enforcer("model"), Owner.process(own))));
    assertThatThrownBy(() -> request("faith", () -> Rig.call(model, "fail")))
        .hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void aProgramMayPingAsOftenAsItLikes() throws Exception {
    Sidecar sidecar = rig.sidecar(mesh, "model");
    start("model", sidecar);
    String script =
        """
        proxy = http.client.HTTPConnection(os.environ['HTTP_PROXY'].removeprefix('http://'))
        proxy.set_tunnel('ads', 443)
        proxy.send(b'PRI * HTTP/2.0\\r\\n\\r\\nSM\\r\\n\\r\\n' + bytes.fromhex('000000040000000000'))
        frames = proxy.sock.makefile('rb')
        for _ in range(10):
            proxy.send(bytes.fromhex('000008060000000000') + b'12345678')
            kind = None
            while kind not in (6, 7):
                head = frames.read(9)
                kind = head[3]
                frames.read(int.from_bytes(head[:3], 'big'))
            print('pong' if kind == 6 else 'go away')
        """;
    assertThat(rig.python(sidecar.environment(), "http.client", script).lines())
        .hasSize(10)
        .containsOnly("pong");
  }

  @Test
  void largeMetadataIsForTheTwoEndsToJudge() throws Exception {
    Sidecar sidecar = rig.sidecar(mesh, "model");
    String script =
        """
        roomy = [('grpc.max_metadata_size', 100000)]
        def one(request, context):
            context.set_trailing_metadata([('note', dict(context.invocation_metadata())['note'])])
            return request
        server = grpc.server(concurrent.futures.ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler('test', {
            'One': grpc.unary_unary_rpc_method_handler(one)})], options=roomy)
        port = server.add_insecure_port('127.0.0.1:0')
        server.start()
        print(port)
        with grpc.insecure_channel('model', roomy + [('grpc.http_proxy', input())]) as channel:
            reply, call = channel.unary_unary('/test/One').with_call(b'a', metadata=[('note', 'n' * 12000)])
            print(len(dict(call.trailing_metadata())['note']))
        """;
    Rig.Running program = rig.python(Map.of(), "concurrent.futures, grpc", script);
    int front = sidecar.serveGrpc(Rig.ANY_PORT, program.port());
    sidecar.proxy(0, Map.of(), Map.of("model", List.of("127.0.0.1:" + front)));
    program.tell(sidecar.environment().get("HTTP_PROXY"));
    assertThat(program.line()).isEqualTo("12000");
  }

  @Test
  void aCallThatWaitsForItsProgramHasNoTimerThatAPauseWouldSetOff() throws Exception {
    Channel model = start("model", rig.sidecar(mesh, "model"));
    CompletableFuture<String> reply = new CompletableFuture<>();
    try (Scope scope = gateway.enter("faith")) {
      ClientCall<String, String> call =
          model.newCall(Rig.STREAM, CallOptions.DEFAULT.withWaitForReady());
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onMessage(String message) {
              reply.complete(message);
            }
          },
          new Metadata());
      call.request(1);
      call.sendMessage("quaker");
      assertThat(reply.get()).isEqualTo("QUAKER");

      var open =
          (Set<?>)
              ReflectionSupport.tryToReadFieldValue(HandOver.class.getDeclaredField("OPEN"), null)
                  .get();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> assertThat(open).isNotEmpty().extracting("timer").containsOnlyNulls());
      call.cancel("done", null);
    }
  }
}
