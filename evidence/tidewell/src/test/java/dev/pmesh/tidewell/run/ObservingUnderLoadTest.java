package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.InetAddresses;
import com.google.protobuf.Int64Value;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Search;
import dev.pmesh.checker.Change;
import dev.pmesh.checker.Evidence;
import dev.pmesh.checker.History;
import dev.pmesh.checker.HistoryWriter;
import dev.pmesh.checker.Judge;
import dev.pmesh.checker.Provenance;
import dev.pmesh.checker.Report;
import dev.pmesh.checker.Rulebook;
import dev.pmesh.checker.Timeline;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls go on while their receiver observes and enforces in turn, and the checker judges them. */
class ObservingUnderLoadTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        gateway: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads], observe: %s}
        bidder: {kind: service, purposes: [ads]}
      """;
  private static final Rulebook RULES =
      new Rulebook(
          List.of("religion"),
          Map.of("religion", List.of("matchmaking")),
          Map.of("ads", "ads", "bidder", "ads"),
          Set.of(),
          Map.of());
  private static final Provenance FAITH = RULES.provenance(List.of("religion"));
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final MethodDescriptor.Marshaller<Int64Value> TIME =
      ProtoUtils.marshaller(Int64Value.getDefaultInstance());
  private static final MethodDescriptor<Int64Value, Int64Value> TELL =
      MethodDescriptor.newBuilder(TIME, TIME)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("Faiths/Tell")
          .build();

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final AtomicInteger blockedAtAds = new AtomicInteger();
  private final AtomicInteger blockedAtBidder = new AtomicInteger();
  private final Path dir;
  private final ClusterFolder folder;
  private final History history;
  private volatile boolean over;

  ObservingUnderLoadTest(@TempDir Path dir) throws Exception {
    this.dir = dir;
    folder = new ClusterFolder(dir.resolve("cluster"));
    history = HistoryWriter.create(dir, "all");
  }

  @AfterEach
  void stop() throws Exception {
    over = true;
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void nothingPassesUnauditedOrAfterTheFenceOrToTheNextService() throws Exception {
    Cluster cluster = keep(new Cluster(Topology.of(Shape.local(3, 1, 0, 0, false)), 0, folder));
    cluster.start();
    cluster.awaitReady();
    AdminClient admin =
        keep(new AdminClient(folder.credentials(Role.ADMIN), folder.controlAddresses()));
    AdminClient owner =
        keep(
            new AdminClient(
                folder.credentials(new Identity(Role.OWNER, "privacy")),
                folder.controlAddresses()));
    admin.apply(POLICY.formatted(false));
    Enforcer gateway = enforcer("gateway");
    Enforcer ads = enforcer("ads");
    ManagedChannel toBidder = connect(ads, enforcer("bidder"), () -> {});
    ManagedChannel toAds = connect(gateway, ads, () -> tell("bidder", toBidder, blockedAtBidder));
    Runnable load =
        () -> {
          while (!over) {
            try (Scope request =
                gateway
                    .gate()
                    .open(gateway.gate().lastPolicy().label(List.of("religion")), "faith", null)
                    .bind()) {
              tell("ads", toAds, blockedAtAds);
            }
          }
        };
    List<Thread> callers = Stream.generate(() -> new Thread(load)).limit(4).toList();
    callers.forEach(Thread::start);

    List<Change> changes = new ArrayList<>();
    for (int turn = 0; turn < 10; turn++) {
      boolean observes = turn % 2 == 0;
      if (observes) {
        owner.approve(POLICY.formatted(true));
      }
      long sent = now();
      admin.apply(POLICY.formatted(observes));
      changes.add(
          new Change(
              observes ? Change.Op.OBSERVE : Change.Op.ENFORCE,
              List.of(List.of("ads")),
              "",
              sent,
              now()));
      AtomicInteger blocks = observes ? blockedAtBidder : blockedAtAds;
      blocks.set(0);
      await().atMost(PATIENCE).until(() -> blocks.get() > 20);
    }
    over = true;
    for (Thread caller : callers) {
      caller.join();
    }

    Timeline timeline = new Timeline(RULES, changes, Duration.ZERO);
    Report report = Report.of(Judge.judge(dir, timeline, audit(admin)), Map.of(), false);
    assertThat(report.violations()).isEqualTo(new Report.Violations(0, 0, 0, 0, 0));
    assertThat(report.needlessBlocks()).isZero();
  }

  private void tell(String service, ManagedChannel channel, AtomicInteger blocks) {
    long from = now();
    try {
      ClientCalls.blockingUnaryCall(channel, TELL, CallOptions.DEFAULT, Int64Value.of(from));
    } catch (StatusRuntimeException e) {
      if (MeshGrpc.outcome(e).orElse(null) instanceof BlockedException block) {
        history.blocked(List.of(service), FAITH, block.auditId().toString(), from, now(), "");
        blocks.incrementAndGet();
      }
    }
  }

  private ManagedChannel connect(Enforcer caller, Enforcer callee, Runnable work) throws Exception {
    ServerCalls.UnaryMethod<Int64Value, Int64Value> handler =
        (sent, reply) -> {
          history.delivered(callee.service(), FAITH, sent.getValue(), now(), "");
          history.labelSeen(
              caller.service(),
              FAITH,
              RULES.provenance(callee.gate().lastPolicy().categories(Zone.current().label())),
              "");
          work.run();
          reply.onNext(sent);
          reply.onCompleted();
        };
    Server server =
        MeshGrpc.server(callee, new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 0))
            .addService(
                ServerServiceDefinition.builder("Faiths")
                    .addMethod(TELL, ServerCalls.asyncUnaryCall(handler))
                    .build())
            .build()
            .start();
    opened.push(server::shutdownNow);
    ManagedChannel channel =
        MeshGrpc.channel(caller, callee.service(), List.of("127.0.0.1:" + server.getPort()));
    opened.push(channel::shutdownNow);
    return channel;
  }

  /** Connecting would claim the whole process for one service. */
  private Enforcer enforcer(String service) throws InterruptedException {
    Credentials own = folder.credentials(new Identity(Role.SERVICE, service));
    WardenLink link = new WardenLink(own, folder.controlAddresses());
    Enforcer enforcer = keep(Enforcer.start(own, link, new AuditClient(own, link)));
    assertThat(enforcer.awaitLease(PATIENCE)).isTrue();
    return enforcer;
  }

  private Evidence audit(AdminClient admin) {
    Set<String> blocks = new HashSet<>();
    List<AuditRecord> observed = new ArrayList<>();
    keep(new AuditReader(folder.credentials(Role.AUDITOR), admin::cells))
        .search(
            Search.ALL,
            found ->
                found.event().kind() == AuditEvent.Kind.OBSERVED
                    ? observed.add(found)
                    : blocks.add(found.id().toString()));
    return new Evidence() {
      @Override
      public boolean hasBlock(String auditId) {
        return blocks.contains(auditId);
      }

      @Override
      public long declassifications(String declassifier, String reference) {
        return 0;
      }

      @Override
      public boolean hasObservation(
          String destination, List<String> categories, long from, long to) {
        return observed.stream()
            .filter(found -> found.event().destination().equals(destination))
            .map(found -> micros(found.time()))
            .anyMatch(at -> from <= at && at <= to);
      }
    };
  }

  private static long now() {
    return micros(Instant.now());
  }

  private static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }
}
