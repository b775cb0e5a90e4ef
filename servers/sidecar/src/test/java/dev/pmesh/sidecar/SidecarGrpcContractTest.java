package dev.pmesh.sidecar;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Each receiver is a plain gRPC server behind a sidecar. */
class SidecarGrpcContractTest extends ProgramContract {

  private final Map<String, Channel> channels = new HashMap<>();

  @Override
  protected void start() throws IOException {
    for (String name : RECEIVERS) {
      int program =
          rig.serve(
              NettyServerBuilder.forAddress(Rig.ANY_PORT),
              request -> {
                arrived(name, request);
                return "thanks";
              });
      channels.put(
          name,
          rig.channel(sender, name, rig.sidecar(mesh, name).serveGrpc(Rig.ANY_PORT, program)));
    }
  }

  @Override
  protected void transfer(String to, String payload) {
    Rig.call(channels.get(to), payload);
  }

  /** The sidecar holds a single request until its caller half-closes. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) {
    ClientInterceptor slow =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new ForwardingClientCall.SimpleForwardingClientCall<>(
                next.newCall(method, options)) {
              @Override
              public void halfClose() {
                meanwhile.runUnchecked();
                super.halfClose();
              }
            };
          }
        };
    Rig.call(ClientInterceptors.intercept(channels.get(to), slow), payload);
  }
}
