package dev.pmesh.protocol.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;

/** Audit connections, each pinned to one warden's certificate, so two answers mean two disks. */
public final class WardenChannels implements AutoCloseable {
  private static final int MAX_REPLY_BYTES = 64 << 20;

  private final Credentials credentials;
  private final Map<Member, Reconnecting> channels = new HashMap<>();
  private boolean closed;

  /** Connects with these credentials, on first use. */
  public WardenChannels(Credentials credentials) {
    this.credentials = credentials;
  }

  /** The channel to a warden. Calls fail with UNAVAILABLE once this is closed. */
  public synchronized Channel to(Member warden) {
    if (closed) {
      throw Status.UNAVAILABLE.withDescription("the client is closed").asRuntimeException();
    }
    return channels.computeIfAbsent(warden, this::connect);
  }

  private Reconnecting connect(Member warden) {
    Identity expected = new Identity(Role.CONTROL, warden.name());
    return new Reconnecting(
        GrpcTls.own(GrpcTls.channel(warden.address(), credentials, expected::equals))
            .directExecutor()
            .disableRetry()
            .maxInboundMessageSize(MAX_REPLY_BYTES)
            .build());
  }

  @Override
  public synchronized void close() {
    closed = true;
    channels.values().forEach(channel -> channel.channel.shutdownNow());
  }

  /** Left alone, gRPC backs off for minutes, and keeps a connection whose peer lost power. */
  private static final class Reconnecting extends Channel {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(4000);

    private final ManagedChannel channel;
    private volatile long retriedNanos = System.nanoTime();
    private volatile long heardNanos = System.nanoTime();

    Reconnecting(ManagedChannel channel) {
      this.channel = channel;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE
          && System.nanoTime() - retriedNanos > RETRY_NANOS) {
        retriedNanos = System.nanoTime();
        channel.resetConnectBackoff();
      }
      return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          super.start(
              new SimpleForwardingClientCallListener<>(listener) {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  ended(status);
                  super.onClose(status, trailers);
                }
              },
              headers);
        }
      };
    }

    private void ended(Status status) {
      if (status.isOk()) {
        heardNanos = System.nanoTime();
      } else if (status.getCode() == Status.Code.DEADLINE_EXCEEDED
          && System.nanoTime() - heardNanos > SILENCE_NANOS) {
        heardNanos = System.nanoTime();
        channel.enterIdle();
      }
    }

    @Override
    public String authority() {
      return channel.authority();
    }
  }
}
