package dev.pmesh.enforcer.internal.audit;

import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.internal.link.Channels;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;

/** A gRPC call. It costs more for each batch than frames do, but can share a connection. */
record GrpcPipe(ClientCall<AppendRequest, AppendReply> call) implements Pipe {

  record To(Channels channels, String address) implements Dialer {
    @Override
    public Pipe dial(Listener listener) {
      if (channels.isDown(address)) {
        throw new AuditUnavailableException("it takes no connections");
      }
      ClientCall<AppendRequest, AppendReply> call =
          channels
              .to(address)
              .newCall(
                  AuditGrpc.getAppendMethod(),
                  CallOptions.DEFAULT.withExecutor(MoreExecutors.directExecutor()));
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onMessage(AppendReply reply) {
              listener.onReply(reply);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              listener.onEnd(status.asRuntimeException());
            }
          },
          new Metadata());
      // The warden sends one small reply for each batch, so they are bounded as those are.
      call.request(Integer.MAX_VALUE);
      return new GrpcPipe(call);
    }

    @Override
    public void missed(Throwable failure) {
      channels.missed(address, failure);
    }
  }

  @Override
  public void send(AppendRequest request) {
    call.sendMessage(request);
  }

  @Override
  public void close() {
    call.cancel("the line has ended", null);
  }
}
