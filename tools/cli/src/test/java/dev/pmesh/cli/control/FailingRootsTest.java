package dev.pmesh.cli.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.Empty;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cli.Pmesh.Run;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.AdminGrpc;
import dev.pmesh.protocol.wire.ApproveReply;
import dev.pmesh.protocol.wire.ApproveRequest;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.FenceRequest;
import dev.pmesh.protocol.wire.LeasesGrpc;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.ShadowRequest;
import dev.pmesh.protocol.wire.StoredPolicy;
import dev.pmesh.protocol.wire.VersionInfo;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Context;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The roots are stand-ins, so that each fails at a chosen step. */
class FailingRootsTest {
  @TempDir Path dir;
  private final List<Root> roots = new ArrayList<>();
  private final AtomicLong version = new AtomicLong(2);
  private final List<Long> boundTo = new CopyOnWriteArrayList<>();
  private final AtomicBoolean freezeNext = new AtomicBoolean();
  private final AtomicBoolean policyFetched = new AtomicBoolean();
  private volatile boolean slowLink;
  private Credentials caller;

  @BeforeEach
  void start() throws IOException {
    Authority authority = Authority.open(dir.resolve("ca"));
    caller = authority.issue(new Identity(Role.ADMIN, "admin"), dir.resolve("caller"));
    for (String name : List.of("c0", "c1", "c2")) {
      roots.add(new Root(authority.issue(new Identity(Role.CONTROL, name), dir.resolve(name))));
    }
    roots.forEach(root -> root.directory = directory("old"));
  }

  @AfterEach
  void stop() {
    roots.forEach(root -> root.server.shutdownNow());
  }

  @ParameterizedTest
  @ValueSource(strings = {"approve", "waive --all -m why", "shadow", "apply"})
  void aCommandWhoseAnswerIsLostKeepsToTheVersionThatItBeganWith(String command)
      throws IOException {
    Path file = Files.writeString(dir.resolve("policy.yaml"), "purposes: [ads]\n");
    pmesh(0, ObjectArrays.concat(("policy " + command).split(" "), file.toString()));
    assertThat(boundTo).hasSizeGreaterThan(1).containsOnly(2L);
    assertThat(policyFetched).as("a download that a slow link has no time for").isFalse();
  }

  @Test
  void aRootThatFreezesForAllOfThePatienceIsNotTheLastToBeAsked() {
    try (AdminClient admin = connected(Duration.ofSeconds(4))) {
      freezeNext.set(true);
      assertThat(admin.history()).hasSize(1);
    }
  }

  @Test
  void theVersionAndThePolicyAreReadOverASlowLink() {
    try (AdminClient admin = connected(Duration.ofMinutes(2))) {
      slowLink = true;
      assertThat(admin.version()).isEqualTo(2);
      assertThat(admin.stored(PolicyQuery.getDefaultInstance()).getInfo().getVersion())
          .isEqualTo(2);
    }
  }

  @Test
  void aCellThatOnlyTheLastRootConfirmsIsFound() {
    try (AdminClient admin = connected(Duration.ofMinutes(1))) {
      for (Root sound : roots) {
        for (Root root : roots) {
          root.silent = !root.equals(sound);
          root.confirmed = directory("old", "new");
        }
        assertThat(admin.cells()).extracting(Cell::name).containsExactly("old", "new");
      }
    }
  }

  @Test
  void withoutAMajorityTheNewestDirectoryCounts() {
    try (AdminClient admin = connected(Duration.ofMinutes(1))) {
      for (Root newest : roots) {
        for (Root root : roots) {
          root.leaderless = true;
          root.directory = root.equals(newest) ? directory("old", "new") : directory("old");
        }
        assertThat(admin.cells()).extracting(Cell::name).containsExactly("old", "new");
      }
    }
  }

  @Test
  void aRecordIsSaidNotToExistOnlyIfTheRootsConfirmedTheCells() {
    String id = new AuditId(1, 1).toString();
    pmesh(1, "why", id);
    roots.forEach(root -> root.leaderless = true);
    assertThat(pmesh(3, "why", id).err()).contains("a new cell may be missing");
  }

  /** A client that has made its first connection, which is slow. */
  private AdminClient connected(Duration patience) {
    AdminClient admin = new AdminClient(caller, addresses(), patience);
    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreExceptions()
        .until(() -> admin.stored(PolicyQuery.getDefaultInstance()).hasInfo());
    return admin;
  }

  private Directory directory(String... cells) {
    Directory.Builder directory = Directory.newBuilder().setRevision(cells.length);
    for (int i = 0; i < cells.length; i++) {
      var cell = directory.addCellsBuilder().setName(cells[i]);
      for (int warden = 0; warden < roots.size(); warden++) {
        cell.addWardensBuilder().setName("c" + warden).setAddress(addresses().get(warden));
      }
    }
    return directory.build();
  }

  private List<String> addresses() {
    return roots.stream().map(root -> "127.0.0.1:" + root.server.getPort()).toList();
  }

  private Run pmesh(int expectedCode, String... args) {
    String[] where = {
      "--cluster=" + dir,
      "--control=" + String.join(",", addresses()),
      "--credentials=" + caller.dir()
    };
    return Pmesh.expect(expectedCode, ObjectArrays.concat(args, where, String.class));
  }

  private static <T> void answer(StreamObserver<T> out, T reply) {
    out.onNext(reply);
    out.onCompleted();
  }

  /** It takes 15 s over a slow link. A call with less time ends at once as it would later. */
  private <T> void download(StreamObserver<T> out, T reply) {
    if (slowLink && Context.current().getDeadline().timeRemaining(TimeUnit.SECONDS) < 15) {
      out.onError(Status.DEADLINE_EXCEEDED.asRuntimeException());
    } else {
      answer(out, reply);
    }
  }

  private final class Root extends AdminGrpc.AdminImplBase {
    final Server server;
    volatile Directory directory = Directory.getDefaultInstance();
    volatile Directory confirmed;
    volatile boolean silent;
    volatile boolean leaderless;

    Root(Credentials credentials) throws IOException {
      server =
          GrpcTls.server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), credentials)
              .addService(this)
              .addService(
                  new LeasesGrpc.LeasesImplBase() {
                    @Override
                    public void discover(Empty request, StreamObserver<Directory> out) {
                      answer(out, directory);
                    }
                  })
              .addService(
                  new AuditGrpc.AuditImplBase() {
                    @Override
                    public void find(FetchRequest request, StreamObserver<FetchReply> out) {
                      answer(
                          out,
                          FetchReply.newBuilder().addAllSearched(request.getRunsList()).build());
                    }
                  })
              .build()
              .start();
    }

    @Override
    public void getDirectory(Empty request, StreamObserver<Directory> out) {
      if (leaderless) {
        out.onError(Status.UNAVAILABLE.asRuntimeException());
      } else if (!silent) {
        answer(out, confirmed == null ? directory : confirmed);
      }
    }

    @Override
    public void getPolicy(PolicyQuery query, StreamObserver<StoredPolicy> out) {
      policyFetched.set(true);
      VersionInfo.Builder info = VersionInfo.newBuilder().setVersion(version.get());
      download(out, StoredPolicy.newBuilder().setInfo(info).build());
    }

    @Override
    public void history(Empty request, StreamObserver<VersionInfo> out) {
      if (!freezeNext.getAndSet(false)) {
        download(out, VersionInfo.newBuilder().setVersion(version.get()).build());
      }
    }

    @Override
    public void approve(ApproveRequest request, StreamObserver<ApproveReply> out) {
      bind(request.getReplaces(), out, ApproveReply.getDefaultInstance());
    }

    @Override
    public void waive(WaiveRequest request, StreamObserver<Waiver> out) {
      bind(request.getReplaces(), out, Waiver.getDefaultInstance());
    }

    @Override
    public void shadow(ShadowRequest request, StreamObserver<Empty> out) {
      bind(request.getReplaces(), out, Empty.getDefaultInstance());
    }

    @Override
    public void commit(CommitRequest request, StreamObserver<CommitReply> out) {
      bind(request.getReplaces(), out, CommitReply.getDefaultInstance());
    }

    @Override
    public void fence(FenceRequest request, StreamObserver<FenceProgress> out) {
      answer(out, FenceProgress.newBuilder().setFenced(true).build());
    }

    /** The first answer is lost, and other versions are committed meanwhile. */
    private <T> void bind(long replaces, StreamObserver<T> out, T reply) {
      boundTo.add(replaces == 0 ? version.get() : replaces);
      if (version.compareAndSet(2, 4)) {
        out.onError(Status.UNAVAILABLE.asRuntimeException());
      } else {
        answer(out, reply);
      }
    }
  }
}
