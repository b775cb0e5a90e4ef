package dev.pmesh.protocol.internal.link;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.pmesh.protocol.internal.lease.Cosigner;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.internal.lease.Panels;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FullHandshakes;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.SliceReply;
import dev.pmesh.protocol.wire.SliceRequest;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.group.ChannelGroup;
import io.grpc.netty.shaded.io.netty.channel.group.DefaultChannelGroup;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An enforcer's port, and its connections to its signers. All run on its lease thread. */
public final class PanelLinks implements Cosigner.Peers {
  private static final int LARGEST_REQUEST_BYTES = 1_000;

  private final LeaseThread thread;
  private final SslContext clientTls;
  private final ChannelGroup all;
  private final Map<Long, ChannelFuture> toSigners = new HashMap<>();
  private final Cosigner cosigner;

  /**
   * Listens, and makes the holder a signer. Not for use from a lease thread.
   *
   * @param nodes control nodes, the way to which shows this machine's address
   * @throws IllegalStateException if it cannot listen
   */
  public PanelLinks(
      Holder holder, Site site, List<String> nodes, Credentials credentials, LeaseThread thread) {
    this.thread = thread;
    all = new DefaultChannelGroup(thread.loop(), true);
    clientTls =
        FullHandshakes.client(
            credentials, peer -> peer.role() == Role.SERVICE, PeerConnection.PROTOCOL);
    InetAddress host = site.address(nodes);
    Channel port = listen(site, host, FullHandshakes.server(credentials, PeerConnection.PROTOCOL));
    all.add(port);
    int number = ((InetSocketAddress) port.localAddress()).getPort();
    Signer self =
        Signer.newBuilder()
            .setMachine(site.machine())
            .setZone(site.zone())
            .setAddress(HostAndPort.fromParts(InetAddresses.toAddrString(host), number).toString())
            .build();
    cosigner = holder.cosign(self, System::nanoTime, new CertificateNotary(credentials), this);
    thread.execute(() -> port.config().setAutoRead(true));
  }

  private Channel listen(Site site, InetAddress host, SslContext tls) {
    ServerBootstrap server =
        GrpcTls.own(new ServerBootstrap())
            .group(thread.loop())
            .channel(EventLoops.listenerType())
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new PeerConnection<>(
                    tls, SliceRequest.parser(), LARGEST_REQUEST_BYTES, this::answer));
    // A host that was declared may be that of a router, which passes the port on.
    InetAddress local = isLocal(host) ? host : new InetSocketAddress(0).getAddress();
    Throwable failure = null;
    for (int port : site.ports()) {
      ChannelFuture bound = server.bind(local, port).awaitUninterruptibly();
      if (bound.isSuccess()) {
        return bound.channel();
      }
      failure = bound.cause();
    }
    throw new IllegalStateException(
        "cannot listen on any port of %s: %s".formatted(Site.PORTS, failure), failure);
  }

  private static boolean isLocal(InetAddress host) {
    try {
      return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    } catch (SocketException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean answer(Channel connection, Identity asker, SliceRequest request) {
    all.add(connection);
    Optional<SliceReply> reply =
        asker.role() == Role.SERVICE ? cosigner.answer(request) : Optional.empty();
    reply.ifPresent(signed -> PeerConnection.write(connection, signed));
    if (reply.filter(SliceReply::hasSentNanos).isPresent()) {
      thread.after(Duration.ofNanos(Panels.SLICE_NANOS), cosigner::signatureEnded);
    }
    return reply.isPresent();
  }

  @Override
  public void send(Signer to, SliceRequest request) {
    try {
      ChannelFuture connecting = toSigners.computeIfAbsent(to.getHolder(), signer -> dial(to));
      var unused =
          connecting.addListener(done -> PeerConnection.write(connecting.channel(), request));
    } catch (IllegalArgumentException | IllegalStateException noAddress) {
      thread.execute(() -> cosigner.lost(to.getHolder()));
    }
  }

  /** An address is a literal, so this thread never waits for a name server. */
  private ChannelFuture dial(Signer signer) {
    HostAndPort address = HostAndPort.fromString(signer.getAddress());
    PeerConnection.Reader<SliceReply> reader =
        (connection, peer, reply) -> {
          boolean meant =
              peer.name().equals(signer.getName()) && reply.getSigner() == signer.getHolder();
          if (meant) {
            cosigner.receive(reply);
          }
          return meant;
        };
    ChannelFuture connecting =
        GrpcTls.own(new Bootstrap())
            .group(thread.loop())
            .channel(EventLoops.socketType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Channels.CONNECT_MILLIS)
            .handler(
                new PeerConnection<>(
                    clientTls, SliceReply.parser(), Panels.LARGEST_MESSAGE_BYTES, reader))
            .connect(InetAddresses.forString(address.getHost()), address.getPort());
    Runnable ended =
        () -> {
          if (toSigners.remove(signer.getHolder(), connecting)) {
            cosigner.lost(signer.getHolder());
          }
        };
    all.add(connecting.channel());
    var unused = connecting.channel().closeFuture().addListener(done -> thread.execute(ended));
    return connecting;
  }

  @Override
  public void keepOnly(Set<Long> signers) {
    for (var link : List.copyOf(toSigners.entrySet())) {
      if (!signers.contains(link.getKey())) {
        var unused = link.getValue().channel().close();
      }
    }
    toSigners.keySet().retainAll(signers);
  }

  /** Those whose panel it is on then look for another signer. */
  public void close() {
    var unused = all.close();
  }
}
