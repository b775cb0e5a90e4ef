package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.AdminGrpc;
import dev.pmesh.protocol.wire.ApproveRequest;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeasesGrpc;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.NodeGrpc;
import dev.pmesh.protocol.wire.RaftCall;
import dev.pmesh.protocol.wire.RegistryGrpc;
import dev.pmesh.protocol.wire.Seat;
import dev.pmesh.protocol.wire.ShadowRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminApiTest {
  private static Plane plane;
  private long tight;

  @BeforeAll
  static void start(@TempDir Path dir) {
    plane = new Plane(dir, 3);
  }

  @AfterAll
  static void stop() throws Exception {
    plane.close();
  }

  @BeforeEach
  void tighten() {
    tight = plane.admin.apply(TIGHT).getVersion();
  }

  @Test
  void looseningNeedsTheOwnersApprovalOfThatVeryChange() {
    AdminClient privacy = plane.client(Role.OWNER, "privacy");
    assertThatThrownBy(() -> plane.admin.apply(LOOSE))
        .hasMessageContainingAll("PERMISSION_DENIED", "privacy");
    assertThatThrownBy(() -> plane.client(Role.OWNER, "geo").approve(LOOSE))
        .hasMessageContaining("no approval from geo");

    assertThat(privacy.approve(LOOSE).getMissingList()).isEmpty();
    String wider = LOOSE.replace("allow: [matchmaking, ads]", "allow: [\"*\"]");
    assertThatThrownBy(() -> plane.admin.apply(wider)).hasMessageContaining("privacy");
    plane.admin.apply(LOOSE);
    plane.admin.apply(TIGHT);
    assertThatThrownBy(() -> plane.admin.apply(LOOSE))
        .as("an approval is used once")
        .hasMessageContaining("privacy");

    privacy.approve(LOOSE);
    plane.admin.apply(LOOSE);
    var history = plane.admin.history();
    assertThat(history.get(history.size() - 1).getApprovedByList()).containsExactly("privacy");
    try (Enforcer gateway = plane.enforcer("gateway")) {
      assertThat(send(gateway, "ads")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void anApprovalOutlivesOnlyAnUnrelatedChangeAndCanBeTakenBack() {
    AdminClient privacy = plane.client(Role.OWNER, "privacy");
    String unrelated = "destinations:\n  shop: {kind: service, purposes: [shopping]}\n";
    UnaryOperator<String> shop =
        text ->
            text.replace("destinations:\n", unrelated)
                .replaceFirst("purposes: \\[", "$0shopping, ");
    UnaryOperator<String> adShop = text -> shop.apply(text).replace("[shopping]", "[ads]");

    assertThat(privacy.approve(LOOSE).getLasting()).isTrue();
    plane.admin.apply(adShop.apply(TIGHT));
    assertThatThrownBy(() -> plane.admin.apply(adShop.apply(LOOSE)))
        .as("its owner saw no flow to the shop")
        .hasMessageContaining("privacy");

    plane.admin.apply(shop.apply(TIGHT));
    plane.admin.apply(shop.apply(LOOSE));
    var history = plane.admin.history();
    assertThat(history.get(history.size() - 1).getApprovedByList()).containsExactly("privacy");

    plane.admin.apply(TIGHT);
    privacy.approve(LOOSE);
    privacy.approve(ApproveRequest.newBuilder().setWithdraw(true).build());
    assertThatThrownBy(() -> plane.admin.apply(LOOSE)).hasMessageContaining("privacy");
  }

  @Test
  void aRollbackIsANewVersionAndNeedsApprovalIfItLoosens() {
    AdminClient privacy = plane.client(Role.OWNER, "privacy");
    privacy.approve(LOOSE);
    long loose = plane.admin.apply(LOOSE).getVersion();
    Instant whileLoose = Instant.now();
    await().until(() -> Instant.now().isAfter(whileLoose.plusMillis(2)));

    assertThat(plane.admin.commit(rollback(tight)).getVersion()).isEqualTo(loose + 1);
    assertThatThrownBy(() -> plane.admin.commit(rollback(loose))).hasMessageContaining("privacy");
    privacy.approve(ApproveRequest.newBuilder().setChange(rollback(loose).getChange()).build());
    plane.admin.commit(rollback(loose));

    assertThat(plane.admin.policyAt(whileLoose).version()).isEqualTo(loose);
    assertThat(plane.admin.policyAt(Instant.EPOCH).version()).isZero();
    assertThatThrownBy(() -> plane.admin.commit(rollback(9_999)))
        .hasMessageContaining("no version 9999");
    assertThatThrownBy(() -> plane.admin.fence(9_999, step -> {}))
        .hasMessageContaining("no version 9999");
  }

  @Test
  void aCommitsIdCannotStandForAnotherRollback() {
    plane.client(Role.OWNER, "privacy").approve(LOOSE);
    var loosen =
        CommitRequest.newBuilder()
            .setId(77)
            .setReplaces(tight)
            .setChange(AdminClient.change(LOOSE))
            .build();
    long loose = plane.admin.commit(loosen).getVersion();
    assertThatThrownBy(
            () ->
                plane.admin.commit(
                    rollback(tight).toBuilder().setId(77).setReplaces(tight).build()))
        .hasMessageContaining("used for another change");

    CommitRequest back = rollback(tight).toBuilder().setId(78).setReplaces(loose).build();
    assertThat(plane.admin.commit(back).getVersion()).isEqualTo(loose + 1);
    assertThat(plane.admin.commit(back).getVersion()).isEqualTo(loose + 1);
    for (long other : List.of(loose, loose + 1)) {
      assertThatThrownBy(
              () ->
                  plane.admin.commit(
                      rollback(other).toBuilder().setId(78).setReplaces(loose).build()))
          .hasMessageContaining("used for another change");
    }
    assertThat(plane.admin.policy().version()).isEqualTo(loose + 1);
  }

  @Test
  void aRepeatedRollbackGetsItsFirstAnswerAfterItsTargetsTextIsGone() {
    CommitRequest back = rollback(tight).toBuilder().setId(79).setReplaces(tight).build();
    long first = plane.admin.commit(back).getVersion();
    byte[] noise = new byte[3_000_000];
    for (int i = 0; i < 6; i++) {
      // The same text again would be stored as an edit, and take no room.
      new Random(i).nextBytes(noise);
      String comments = Base64.getMimeEncoder(76, new byte[] {'\n', '#'}).encodeToString(noise);
      plane.admin.commit(TIGHT + "\n#" + comments + "\n");
    }
    assertThatThrownBy(() -> plane.admin.commit(rollback(tight))).hasMessageContaining("is gone");
    assertThat(plane.admin.commit(back).getVersion()).isEqualTo(first);
  }

  @Test
  void aShadowMeantForAnEarlierVersionDoesNotStart() {
    try (Channels channels = new Channels(plane.credentials(Role.ADMIN, "admin"))) {
      var root = AdminGrpc.newBlockingStub(channels.to(plane.address("c0")));
      var late = ShadowRequest.newBuilder().setYaml(LOOSE).setReplaces(tight - 1).build();
      await()
          .atMost(Plane.LONG)
          .untilAsserted(
              () -> assertThatThrownBy(() -> root.shadow(late)).hasMessageContaining("ABORTED"));
      assertThat(plane.admin.directory().hasShadow()).isFalse();
    }
  }

  @Test
  void aLateStopLeavesAShadowRunThatBeganMeanwhile() {
    plane.admin.shadow(LOOSE);
    var stop =
        ShadowRequest.newBuilder().setRun(plane.admin.directory().getShadow().getRun()).build();
    plane.admin.shadow(null);
    plane.admin.shadow(LOOSE);
    try (Channels channels = new Channels(plane.credentials(Role.ADMIN, "admin"))) {
      var root = AdminGrpc.newBlockingStub(channels.to(plane.address("c0")));
      await().atMost(Plane.LONG).ignoreExceptions().until(() -> root.shadow(stop) != null);
      assertThatThrownBy(() -> root.shadow(ShadowRequest.getDefaultInstance()))
          .hasMessageContaining("give its 'run'");
    }
    assertThat(plane.admin.directory().hasShadow()).isTrue();
    plane.admin.shadow(null);
    assertThat(plane.admin.directory().hasShadow()).isFalse();
  }

  @Test
  void aCommitThatCouldBeRepeatedMustSayWhatItReplaces() {
    assertThatThrownBy(() -> plane.admin.commit(rollback(tight).toBuilder().setId(80).build()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "needs 'replaces'");
    assertThat(plane.admin.version()).isEqualTo(tight);
  }

  @Test
  void ofTwoAdminsWhoReplaceOneVersionOnlyOneSucceeds() {
    var request =
        CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).setReplaces(tight).build();
    List<Throwable> failures =
        plane.roots.stream()
            .map(root -> plane.client(Role.ADMIN, "admin-" + root))
            .map(
                admin ->
                    CompletableFuture.supplyAsync(
                        () -> catchThrowable(() -> admin.commit(request))))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .filter(failure -> failure != null)
            .toList();
    assertThat(failures)
        .hasSize(2)
        .allMatch(e -> Status.fromThrowable(e).getCode() == Status.Code.ABORTED);
    assertThat(plane.admin.policy().version()).isEqualTo(tight + 1);
  }

  @Test
  void anInvalidPolicyIsRejectedWithItsLine() {
    assertThatThrownBy(
            () -> plane.admin.apply(TIGHT.replace("allow: [matchmaking]", "allow: [matchmakin]")))
        .hasMessageContainingAll("INVALID_ARGUMENT", "line 3", "matchmakin");
    assertThat(plane.admin.policy().version()).isEqualTo(tight);
  }

  @Test
  void aShadowReachesEnforcersAndAFailedInstallIsTriedAgain() {
    List<Optional<Policy>> shadows = new CopyOnWriteArrayList<>();
    List<Long> held = new CopyOnWriteArrayList<>();
    try (WardenLink link =
        new WardenLink(plane.credentials(Role.SERVICE, "gateway"), plane.seeds())) {
      link.start(
          new Leaseholder() {
            @Override
            public void rollCall(long number) {}

            private int failuresLeft = 3;

            @Override
            public void hold(Policy policy, long deadlineNanos) {
              if (policy.version() > tight && failuresLeft-- > 0) {
                throw new IllegalStateException("cannot install");
              }
              held.add(policy.version());
            }

            @Override
            public CompletableFuture<Void> drain() {
              return CompletableFuture.completedFuture(null);
            }

            @Override
            public void shadow(Policy candidate) {
              shadows.add(Optional.ofNullable(candidate));
            }
          });
      plane.admin.shadow(LOOSE);
      await().atMost(Plane.LONG).until(() -> !shadows.isEmpty());
      assertThat(shadows.get(0).orElseThrow().fingerprint())
          .isEqualTo(plane.admin.policy().next(LOOSE).fingerprint());
      assertThat(held).containsOnly(tight);

      plane.admin.apply(TIGHT);
      await().atMost(Plane.LONG).until(() -> held.contains(tight + 1));
      assertThat(shadows).hasSize(2).last().isEqualTo(Optional.empty());
    }
  }

  @Test
  void theRegistryJoinsLabelsAndLetsOneSwapWin() {
    try (Enforcer gateway = plane.enforcer("gateway")) {
      var registry = gateway.gate().registry();
      registry.raise("t/a", gateway.label("religion"));
      assertThat(registry.raise("t/a", gateway.label("city")))
          .isEqualTo(gateway.label("religion", "city"));
      registry.raise("u/b", gateway.label());
      assertThat(registry.labels("t/")).containsOnlyKeys("t/a");
      assertThat(
              IntStream.range(0, 16)
                  .parallel()
                  .filter(i -> registry.compareAndSet("k", null, new byte[] {(byte) i})))
          .hasSize(1);
      assertThatThrownBy(() -> registry.compareAndSet("kafka/skip", null, new byte[1]))
          .isInstanceOf(RefusedException.class);
      assertThatThrownBy(() -> registry.get("k".repeat(2_000)))
          .hasMessageContaining("at most 1024");
    }
  }

  @Test
  void everyRootReadsWhatAnyOtherHasJustWritten() {
    var roots = plane.roots.stream().map(root -> plane.patient(root).registry()).toList();
    byte[] last = null;
    for (int i = 0; i < 60; i++) {
      byte[] value = {(byte) i};
      assertThat(roots.get(i % roots.size()).compareAndSet("turn", last, value)).isTrue();
      assertThat(roots.get(i / roots.size() % roots.size()).get("turn")).contains(value);
      last = value;
    }
  }

  @Test
  void eachRoleMayMakeOnlyItsOwnCalls() {
    Set<String> reading =
        Set.of("Discover", "Describe", "Fence", "GetPolicy", "History", "Status", "GetDirectory");
    Map<Role, Set<String>> expected =
        Map.of(
            Role.SERVICE,
                Set.of(
                    "Discover",
                    "FromWarden",
                    "Call",
                    "Consents/Stamp",
                    "Consents/Before",
                    "Consents/Change",
                    "Consents/Fence",
                    "Consents/Show"),
            Role.TRIAL, Set.of("Discover", "GetPolicy", "History", "GetDirectory"),
            Role.PLAIN, Set.of(),
            Role.STORE, Set.of(),
            Role.AUDITOR, union(reading, "Copies", "Observed", "Consents/Show"),
            Role.OWNER, union(reading, "Copies", "Observed", "Approve", "Waive"),
            Role.OPERATOR, union(reading, "Call"),
            Role.ADMIN,
                union(
                    reading,
                    "Copies",
                    "Observed",
                    "Call",
                    "Commit",
                    "Shadow",
                    "SetCellState",
                    "Revoke",
                    "AddRoots",
                    "Found",
                    "Upgrade",
                    "Consents/Stamp",
                    "Consents/Before",
                    "Consents/Change",
                    "Consents/Fence",
                    "Consents/Show",
                    "Consents/Complete",
                    "Consents/InForce",
                    "Backup"),
            Role.CONTROL,
                union(
                    reading,
                    "Copies",
                    "Observed",
                    "Call",
                    "FromRoot",
                    "Consents/Before",
                    "Probe",
                    "Raft",
                    "Seed",
                    "Leave",
                    "Admit",
                    "Submit"));
    for (Role role : Role.values()) {
      try (Channels channels = new Channels(plane.credentials(role, "someone"))) {
        Channel root = channels.to(plane.address("c0"));
        assertThat(methods().filter(method -> admits(root, method)).map(AdminApiTest::nameOf))
            .as(role.name())
            .containsExactlyInAnyOrderElementsOf(expected.get(role));
      }
    }
  }

  @Test
  void aWardenCannotSpeakAsARoot() {
    try (Channels channels = new Channels(plane.credentials(Role.CONTROL, "some-warden"))) {
      var root = ConsensusGrpc.newBlockingStub(channels.to(plane.address(plane.leader())));
      assertThatThrownBy(() -> root.raft(RaftCall.getDefaultInstance()))
          .hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(() -> root.admit(Seat.newBuilder().setName("some-warden").build()))
          .hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(
              () ->
                  root.submit(Ledger.command().setVersion(NewVersion.getDefaultInstance()).build()))
          .hasMessageContaining("PERMISSION_DENIED");
      assertThat(
              root.submit(Ledger.command().setRecalled(Directory.getDefaultInstance()).build())
                  .getCode())
          .as("but it may tell what its disk has seen")
          .isZero();
    }
  }

  private static String nameOf(MethodDescriptor<?, ?> method) {
    boolean consent = ConsentsGrpc.SERVICE_NAME.equals(method.getServiceName());
    return (consent ? "Consents/" : "") + method.getBareMethodName();
  }

  private static Stream<MethodDescriptor<?, ?>> methods() {
    return Stream.of(
            AdminGrpc.getServiceDescriptor(),
            ConsentsGrpc.getServiceDescriptor(),
            LeasesGrpc.getServiceDescriptor(),
            ConsensusGrpc.getServiceDescriptor(),
            RegistryGrpc.getServiceDescriptor(),
            NodeGrpc.getServiceDescriptor())
        .flatMap(service -> service.getMethods().stream());
  }

  /** Sends no request, so an admitted call ends without doing anything. */
  private static <Q, A> boolean admits(Channel node, MethodDescriptor<Q, A> method) {
    CompletableFuture<Status> end = new CompletableFuture<>();
    ClientCall<Q, A> call = node.newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            end.complete(status);
          }
        },
        new Metadata());
    call.halfClose();
    assertThat(end.join().getCode())
        .isIn(Status.Code.OK, Status.Code.INTERNAL, Status.Code.PERMISSION_DENIED);
    return end.join().getCode() != Status.Code.PERMISSION_DENIED;
  }

  private static Set<String> union(Set<String> some, String... more) {
    Set<String> all = new TreeSet<>(some);
    all.addAll(List.of(more));
    return all;
  }

  private static CommitRequest rollback(long version) {
    return CommitRequest.newBuilder().setChange(Change.newBuilder().setRollbackTo(version)).build();
  }
}
