package dev.pmesh.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.AdminGrpc;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.RegistryGrpc;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real clients, and stand-ins for roots that stall. */
class StalledRootsTest {
  private static final Duration LONG = Duration.ofSeconds(90);

  private final List<Server> servers = new ArrayList<>();
  private final CountDownLatch stall = new CountDownLatch(1);

  @TempDir Path dir;

  @AfterEach
  void stop() {
    stall.countDown();
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void aCommitLeavesARootThatIsLostBeforeItsDeadlineThere() throws IOException {
    AtomicReference<Object> lost = new AtomicReference<>();
    AtomicReference<Context> firstCall = new AtomicReference<>();
    class Root extends AdminGrpc.AdminImplBase {
      @Override
      public void commit(CommitRequest request, StreamObserver<CommitReply> out) {
        if (lost.compareAndSet(null, this)) {
          firstCall.set(Context.current());
        } else if (!equals(lost.get())) {
          int version = firstCall.get().isCancelled() ? -1 : 2;
          Replies.one(out, () -> CommitReply.newBuilder().setVersion(version).build());
        }
      }

      @Override
      public void getDirectory(Empty request, StreamObserver<Directory> out) {
        if (!equals(lost.get())) {
          Replies.one(out, Directory::getDefaultInstance);
        }
      }
    }
    List<String> roots = List.of(serve(new Root()), serve(new Root()));
    // A text of this length has a minute at each root.
    var change = AdminClient.change(" ".repeat(11_000_000));

    try (var admin = new AdminClient(credentials(Role.ADMIN), roots, LONG)) {
      var request = CommitRequest.newBuilder().setReplaces(1).setChange(change).build();
      assertThat(admin.commit(request).getVersion()).isEqualTo(2);
    }
  }

  @Test
  void oneAnswerAcknowledgesAllTheEditionsThatAStallHasLeft() throws IOException {
    AtomicLong edition = new AtomicLong();
    AtomicInteger fenced = new AtomicInteger();
    String root =
        serve(
            new ConsentsGrpc.ConsentsImplBase() {
              @Override
              public void stamp(Empty request, StreamObserver<Edition> out) {
                Replies.one(out, () -> Edition.newBuilder().setNumber(edition.get()).build());
              }

              @Override
              public void change(ChoiceBatch batch, StreamObserver<Edition> out) {
                Replies.one(
                    out, () -> Edition.newBuilder().setNumber(edition.incrementAndGet()).build());
              }

              @Override
              public void fence(Edition wanted, StreamObserver<FenceProgress> out) {
                boolean over = Uninterruptibles.awaitUninterruptibly(stall, Duration.ofSeconds(1));
                fenced.addAndGet(over ? 1 : 0);
                var step = FenceProgress.newBuilder().setFenced(over).setReached(edition.get());
                Replies.one(out, step::build);
              }
            });
    try (Channels channels = new Channels(credentials(Role.ADMIN))) {
      Failover roots = new Failover(channels, () -> List.of(root));
      ConsentClient client = new ConsentClient(() -> roots, LONG, LONG);
      List<CompletableFuture<Void>> changes = new ArrayList<>();
      for (int member = 1; member <= 10; member++) {
        long made = edition.get();
        List<Choice> one = List.of(Choice.withdraw("" + member, "ads"));
        changes.add(client.applyAsync(one, Outset.ago(Duration.ZERO)));
        await().atMost(LONG).pollInterval(Duration.ofMillis(10)).until(() -> edition.get() > made);
      }
      assertThat(changes).noneMatch(CompletableFuture::isDone);
      stall.countDown();

      assertThat(changes).allSatisfy(change -> assertThat(change).succeedsWithin(LONG));
      assertThat(fenced).hasValueLessThan(3);
    }
  }

  @Test
  void aWardensFilingPassesARegistryThatIsFullOfCalls() throws IOException {
    AtomicInteger waiting = new AtomicInteger();
    String root =
        serve(
            new RegistryService(
                request -> {
                  if (!request.hasFiling()) {
                    waiting.incrementAndGet();
                    Uninterruptibles.awaitUninterruptibly(stall);
                  }
                  return RegistryReply.newBuilder().setSwapped(true).build();
                }));
    var read = RegistryRequest.newBuilder().setLabels(Empty.getDefaultInstance()).build();
    var filing = RegistryRequest.newBuilder().setFiling(Filing.getDefaultInstance()).build();
    try (Channels warden = new Channels(credentials(Role.CONTROL));
        Channels service = new Channels(credentials(Role.SERVICE))) {
      for (int i = 0; i < 256; i++) {
        var unused = RegistryGrpc.newFutureStub(service.to(root)).call(read);
      }
      await().atMost(LONG).until(() -> waiting.get() == 256);

      assertThat(RegistryGrpc.newBlockingStub(warden.to(root)).call(filing).getSwapped()).isTrue();
      assertThatThrownBy(() -> RegistryGrpc.newBlockingStub(service.to(root)).call(filing))
          .hasMessageContaining("too many registry calls");
    }
  }

  private String serve(BindableService service) throws IOException {
    var local = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Server server =
        GrpcTls.server(local, credentials(Role.CONTROL))
            .maxInboundMessageSize(Channels.MAX_MESSAGE_BYTES)
            .addService(service)
            .intercept(new Access())
            .build()
            .start();
    servers.add(server);
    return "127.0.0.1:" + server.getPort();
  }

  private Credentials credentials(Role role) {
    return Authority.open(dir.resolve("ca"))
        .issue(new Identity(role, "some"), dir.resolve(role + "-" + servers.size()));
  }
}
