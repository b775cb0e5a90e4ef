package dev.pmesh.enforcer.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.LeaseLine;
import dev.pmesh.protocol.internal.link.LeaseThread;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.Server;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wardens that grant each line once, and then fall behind with its renewal. */
class BusyWardensTest {
  private static final Duration TERM = Duration.ofSeconds(10);
  private static final Duration LONG = Duration.ofSeconds(60);

  /** A renewal after a quarter of the term, a fifth until it is overdue, and two reviews. */
  private static final Duration UNTIL_LONG_OVERDUE = Duration.ofSeconds(8);

  @TempDir Path dir;
  private final List<Server> servers = new ArrayList<>();
  private final List<StreamObserver<LeaseNotice>> streams = new CopyOnWriteArrayList<>();
  private final LeaseThread thread = new LeaseThread();
  private volatile boolean busy = true;

  @AfterEach
  void stop() {
    busy = false;
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void anEnforcerTriesAThirdOnlyOnceItsTwoSendNothing() throws IOException {
    WardenChoice choice = new WardenChoice(1);
    choice.update(List.of(new Cell("cell", List.of(warden(), warden(), warden()))));
    Holder holder = new Holder(1, System::nanoTime, Holder.Quorum.ANY_WARDEN, new Idle());
    try (Channels channels = thread.channels(credentials(Role.SERVICE))) {
      // So that slow handshakes leave no mark on the lines.
      choice.addresses().forEach(address -> channels.to(address).getState(true));
      var origin = new LeaseLine.Origin(holder, thread, channels, LeaseLine.Level.WARDEN);
      WardenLines lines = thread.ask(() -> new WardenLines(origin, choice, () -> {}));
      thread.repeat(
          () -> Duration.ofMillis(50), () -> busy, () -> streams.forEach(to -> send(to, notice())));
      thread.execute(lines::fill);
      await().atMost(LONG).until(() -> streams.size() == 2);

      await().during(UNTIL_LONG_OVERDUE).atMost(LONG).until(() -> streams.size() == 2);
      busy = false;
      await().atMost(LONG).until(() -> streams.size() > 2);

      assertThat(thread.ask(lines::inUse)).hasSize(3);
      thread.ask(lines::finish).join();
    }
  }

  private static LeaseNotice.Builder notice() {
    return LeaseNotice.newBuilder()
        .setLineage(1)
        .setDirectory(Directory.newBuilder().setRevision(1).setTermMillis(TERM.toMillis()));
  }

  private synchronized void send(StreamObserver<LeaseNotice> to, LeaseNotice.Builder notice) {
    to.onNext(notice.build());
  }

  private Member warden() throws IOException {
    var local = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Server server =
        GrpcTls.server(local, credentials(Role.CONTROL)).addService(new Behind()).build().start();
    servers.add(server);
    return new Member("warden" + servers.size(), "127.0.0.1:" + server.getPort());
  }

  private Credentials credentials(Role role) {
    return Authority.open(dir.resolve("ca"))
        .issue(new Identity(role, "some"), dir.resolve(role + "-" + servers.size()));
  }

  private final class Behind extends LeasesGrpc.LeasesImplBase {
    @Override
    public StreamObserver<LeaseRequest> fromWarden(StreamObserver<LeaseNotice> out) {
      ((ServerCallStreamObserver<LeaseNotice>) out).setOnCancelHandler(() -> {});
      send(out, notice().setGrant(Grant.newBuilder().setDurationNanos(TERM.toNanos())));
      streams.add(out);
      return new StreamObserver<>() {
        @Override
        public void onNext(LeaseRequest request) {}

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }

  private static final class Idle implements Holder.User {
    @Override
    public void hold(Policy policy, long deadlineNanos) {}

    @Override
    public void drain(long version) {}

    @Override
    public void directory(Directory directory) {}
  }
}
