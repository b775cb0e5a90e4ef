package dev.pmesh.protocol.internal.link;

import com.google.protobuf.Empty;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** One channel to each control node, made when first needed. */
public final class Channels implements AutoCloseable {
  /** Room for the largest policy file together with its encoding. */
  public static final int MAX_MESSAGE_BYTES = 48 << 20;

  /** Fixed, because gRPC's own tuning answers small messages with pings. */
  public static final int WINDOW_BYTES = 4 << 20;

  /** Below the kernel's second retry, so that a healed network is noticed within a second. */
  public static final int CONNECT_MILLIS = 1000;

  private final Credentials credentials;
  private final UnaryOperator<NettyChannelBuilder> tuning;
  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private final NearingEnd nearingEnd;
  private final FormatsHeader formats = new FormatsHeader();
  private final boolean watched;
  private boolean closed;

  public Channels(Credentials credentials) {
    this(credentials, UnaryOperator.identity(), false);
  }

  /** {@code watched} says that the kernel ends connections whose peer is gone. */
  Channels(Credentials credentials, UnaryOperator<NettyChannelBuilder> tuning, boolean watched) {
    this.watched = watched;
    this.credentials = credentials;
    this.tuning = tuning;
    this.nearingEnd = new NearingEnd(credentials);
  }

  /** Like these, on connections of their own. */
  public Channels separate() {
    return new Channels(credentials, tuning, watched);
  }

  /** Whether gRPC goes through a proxy, so that a plain socket may not reach the nodes. */
  public static boolean isBehindProxy() {
    return System.getProperty("https.proxyHost") != null;
  }

  private NettyChannelBuilder builder(String address) {
    return GrpcTls.own(GrpcTls.channel(address, credentials, peer -> peer.role() == Role.CONTROL))
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        // A whole policy comes with all members' choices.
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .flowControlWindow(WINDOW_BYTES)
        .intercept(new OnBehalf(), nearingEnd, formats)
        .idleTimeout(30, TimeUnit.SECONDS)
        .disableRetry();
  }

  public synchronized ManagedChannel to(String address) {
    if (closed) {
      throw Status.FAILED_PRECONDITION.withDescription("the client is closed").asRuntimeException();
    }
    return channels.computeIfAbsent(address, key -> tuning.apply(builder(key)).build());
  }

  /**
   * As {@link #failed}, for callers that keep trying: if the connection broke or could not be
   * opened, the node counts as {@link #isDown down} until one can.
   */
  public synchronized void missed(String address, Throwable failure) {
    ManagedChannel channel = channels.get(address);
    if (channel != null
        && Status.fromThrowable(failure).getCode() == Status.Code.UNAVAILABLE
        && channel.getState(false) != ConnectivityState.READY) {
      ClosedPorts.add(address);
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        // Or gRPC would go on dialling by itself.
        channel.enterIdle();
      }
    } else {
      failed(address, failure);
    }
  }

  Duration untilReminder() {
    return nearingEnd.period();
  }

  /** Makes a call for the sake of its header, if the credentials expire soon. */
  void remind(ManagedChannel node) {
    if (nearingEnd.isDue()) {
      var unused =
          LeasesGrpc.newFutureStub(node)
              .withDeadlineAfter(NearingEnd.PERIOD)
              .discover(Empty.getDefaultInstance());
    }
  }

  /** Whether dialling the node would fail. It is cheap to ask, and a moment behind at most. */
  public synchronized boolean isDown(String address) {
    ManagedChannel channel = channels.get(address);
    return ClosedPorts.contains(address)
        && (channel == null || channel.getState(false) != ConnectivityState.READY);
  }

  /**
   * Makes the next call try afresh. Left alone, gRPC and TCP each back off for up to two minutes,
   * which would long outlast the fault.
   */
  public synchronized void failed(String address, Throwable failure) {
    ManagedChannel channel = channels.get(address);
    if (channel == null) {
      return;
    }
    // A handshake has its own time limits, and dropping a slow one would only start it over.
    if (!watched
        && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED
        && channel.getState(false) == ConnectivityState.READY) {
      channel.enterIdle();
    } else {
      channel.resetConnectBackoff();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
