package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.internal.link.Adoption;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What the roots ask for when a source gains a category. Gaps last, so their test is the last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EarlierCopiesTest {
  private static final String RULES =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
      destinations:
        gateway: {kind: service, carrier: true}
        pollster: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        "t_*": {kind: table, carrier: true}
        events: {kind: topic, carrier: true}
        profiles: {kind: service, carrier: true}
        exports: {kind: sink, purposes: [matchmaking]}
        mailer: {kind: sink, purposes: [matchmaking]}
        answers: {kind: topic, carrier: true}
        relay: {kind: service, carrier: true}
        importer: {kind: service, carrier: true}
        keeper: {kind: service, carrier: true}
        reloader: {kind: service, carrier: true}
        doomed: {kind: service, carrier: true}
        latecomer: {kind: service, carrier: true}
        bystander: {kind: service, carrier: true}
        cacher: {kind: service, carrier: true}
        cache: {kind: sink, purposes: [matchmaking]}
        model: {kind: sink, purposes: [matchmaking], stateless: true}
        ads: {kind: sink, purposes: [ads]}
        quizmaster: {kind: service, carrier: true}
        nurse: {kind: service, carrier: true}
        newcomer: {kind: service, carrier: true}
        clerk: {kind: service, carrier: true}
      declassifiers:
        mistake: {by: [importer], remove: [religion], approved_by: [privacy]}
      sources:
      """;

  private static final Map<String, String> sources = new TreeMap<>();
  private static Plane plane;
  private static AdminClient privacy;

  @BeforeAll
  static void start(@TempDir Path dir) {
    plane = new Plane(dir, 3, Duration.ofSeconds(3));
    privacy = plane.client(Role.OWNER, "privacy");
    List.of("profile", "survey", "poll", "quiz", "form", "bio", "essay", "plain-app", "answers")
        .forEach(route -> sources.put(route, ""));
    List.of("checkup", "diary", "idle", "memo", "notes", "letters", "unrelated", "cache")
        .forEach(route -> sources.put(route, ""));
    plane.admin.apply(with());
  }

  @AfterAll
  static void stop() throws Exception {
    plane.close();
  }

  @Test
  @Order(1)
  void copyMadeAMomentAgoMustBeLabelledAndSoMustItsCopies() {
    try (Enforcer gateway = plane.enforcer("gateway");
        Enforcer ranker = plane.enforcer("ranker")) {
      store(gateway, "survey", "t_answers");
      ranker.gate().check(ranker.label(), ranker.gate().self(), "t_answers", "");
      store(ranker, "profile", "events");

      assertThatThrownBy(() -> plane.admin.apply(with("survey")))
          .hasMessageContainingAll("FAILED_PRECONDITION", "t_answers", "events", "policy waive");
      assertThat(copies(with("survey", "t_answers")).stores())
          .extracting(CopiesView.Stores::path, CopiesView.Stores::open)
          .containsExactly(
              tuple(List.of("t_answers", "ranker", "events"), List.of("religion")),
              tuple(List.of("survey", "gateway", "t_answers"), List.of()));

      apply("survey", "t_answers", "events");
      apply("new_route", "t_never_used", "t_answers.never_read");

      Gate gate = gateway.gate();
      gate.check(Label.PUBLIC, gate.target("t_old_copy"), "t_old", "");
      assertThat(copies(with("t_renamed")).open()).isZero();
      gate.registry().raise("sql/main/names/t_old//t_renamed", Label.PUBLIC);
      assertThatThrownBy(() -> plane.admin.apply(with("t_renamed")))
          .hasMessageContainingAll("FAILED_PRECONDITION", "t_old_copy");
    }
  }

  @Test
  @Order(2)
  void onlyTheOwnerWaivesForOneChangeAndTheAuditHasIt() {
    try (Enforcer pollster = plane.enforcer("pollster")) {
      store(pollster, "poll", "t_votes");
    }
    String text = with("poll");
    WaiveRequest request = waiver(text).addStores("t_votes").build();
    assertThatThrownBy(() -> plane.admin.waive(request)).hasMessageContaining("PERMISSION_DENIED");
    assertThatThrownBy(() -> plane.client(Role.OWNER, "geo").waive(request))
        .hasMessageContaining("that geo could waive");
    assertThatThrownBy(() -> privacy.waive(request.toBuilder().addStores("t_vots").build()))
        .hasMessageContaining("t_vots");

    Waiver waiver = privacy.waive(request);
    List<AuditRecord> records = new ArrayList<>();
    try (var audit = new AuditReader(plane.credentials(Role.AUDITOR, "a"), plane.admin::cells)) {
      audit.find(List.of(AuditId.parse(waiver.getAuditId())), records::add);
    }
    assertThat(records)
        .extracting(AuditRecord::event)
        .extracting(AuditEvent::kind, AuditEvent::source, AuditEvent::destination, AuditEvent::rule)
        .containsExactly(tuple(AuditEvent.Kind.WAIVER, "owner:privacy", "t_votes", "emptied"));

    assertThatThrownBy(() -> plane.admin.apply(with("poll", "other")))
        .hasMessageContaining("t_votes");
    apply("poll");
    assertThat(plane.admin.history()).last().matches(v -> v.getWaiversList().contains(waiver));
  }

  @Test
  @Order(3)
  void copyMadeBeforeTheFenceEndsHoldsBackEveryAcknowledgementUntilItIsSettled() {
    try (Enforcer gateway = plane.enforcer("quizmaster")) {
      long version;
      try (Scope task = Custody.current().resume(Custody.Tenure.CALLBACK);
          Scope request = gateway.enter("quiz")) {
        version = plane.admin.commit(with("quiz")).getVersion();
        Gate gate = gateway.gate();
        Label religion = gateway.label("religion");
        // What a send counts until the version arrives. From then on it has the category.
        gate.check(Label.PUBLIC, gate.target("t_late"), gateway.service(), "");
        await().atMost(Plane.LONG).until(() -> gate.floor().equals(religion));
        assertThat(gate.send(gate.target("t_informed"))).isEqualTo(religion);
      }
      sources.put("quiz", "religion");
      assertThatThrownBy(() -> plane.admin.fence(version, step -> {}))
          .hasMessageContainingAll("is in force", "t_late")
          .hasMessageNotContaining("t_informed");
      assertThat(plane.admin.status().getUnsettled()).isTrue();
      assertThatThrownBy(() -> plane.admin.apply(with())).hasMessageContaining("t_late");
      var back = CommitRequest.newBuilder().setChange(Change.newBuilder().setRollbackTo(1));
      assertThatThrownBy(() -> plane.admin.apply(back.build(), step -> {}))
          .hasMessageContaining("t_late");

      apply("t_late");
      assertThat(copies(with()).stores()).isEmpty();
    }
  }

  @Test
  @Order(4)
  void copyIsFoundWhateverKindThePolicyGivesItsStoreOrTheServiceBeforeIt() {
    try (Enforcer clerk = plane.enforcer("clerk");
        Enforcer mailer = plane.enforcer("mailer")) {
      Gate gate = clerk.gate();
      try (Scope request = clerk.enter("bio")) {
        gate.send(gate.target("profiles").asStore());
        gate.send(gate.target("exports").asStore());
        gate.send(gate.target("mailer"));
      }
      store(mailer, "profile", "t_mailed");

      assertThat(open(with("bio"))).containsExactly("exports", "profiles", "t_mailed");
      apply("bio", "exports", "profiles", "t_mailed");
    }
  }

  @Test
  @Order(5)
  void copyThatHadTheCategoryByChanceIsOpenOnceItsLabelWasCorrected() {
    try (Enforcer importer = plane.enforcer("importer");
        Enforcer relay = plane.enforcer("relay")) {
      Label religion = importer.label("religion");
      try (Scope request = importer.enter("essay")) {
        Zone.current().join(religion, "elsewhere");
        importer.gate().send(importer.gate().target("t_kept"));
      }
      Gate gate = relay.gate();
      gate.check(religion, gate.self(), "t_kept", "");
      gate.check(religion, gate.target("t_notes"), "relay", "");
      gate.check(Label.PUBLIC, gate.target("t_onward"), "t_notes", "");
      assertThat(open(with("essay"))).isEmpty();

      importer.gate().record(event(AuditEvent.Kind.CORRECTION, religion, "t_notes", "mistake", ""));

      assertThat(open(with("essay"))).containsExactly("t_notes", "t_onward");
      apply("essay", "t_notes", "t_onward");
    }
  }

  @Test
  @Order(6)
  void topicThatAPlainProducerWasLetWriteHoldsItsCopies() {
    assertThat(open(with("plain-app"))).isEmpty();
    String stored =
        "assume the source label for bare records, and let [other, plain-app] write them";
    assertThat(Adoption.words(List.of("other", "plain-app"))).isEqualTo(stored);
    try (var audit = new AuditClient(plane.credentials(Role.ADMIN, "ada"), plane.admin::cells)) {
      audit
          .append(event(AuditEvent.Kind.DECISION, Label.PUBLIC, "admin:ada", "answers", stored))
          .join();
    }
    plane.admin.registry().compareAndSet("kafka/its-id", null, new byte[] {1});

    assertThatThrownBy(() -> plane.admin.apply(with("plain-app"))).hasMessageContaining("answers");
    apply("plain-app", "answers");
  }

  private static AuditEvent event(
      AuditEvent.Kind kind, Label label, String from, String to, String rule) {
    return new AuditEvent(kind, label, from, to, rule, 1, "", List.of(), 1);
  }

  private static List<String> open(String text) {
    return copies(text).stores().stream()
        .filter(some -> !some.open().isEmpty())
        .flatMap(some -> some.names().stream())
        .toList();
  }

  @Test
  @Order(7)
  void waiverKeepsTheNameOfACategoryWhoseIdGoesToAnother() {
    try (Enforcer nurse = plane.enforcer("nurse")) {
      store(nurse, "checkup", "t_charts");
    }
    String text =
        with().replace("categories:\n", "categories:\n  health: {owner: privacy, allow: []}\n");
    Waiver waiver =
        privacy.waive(
            waiver(text.replace("checkup: {categories: []", "checkup: {categories: [health]"))
                .setAll(true)
                .build());
    plane.admin.apply(
        with().replace("categories:\n", "categories:\n  payments: {owner: finance, allow: []}\n"));
    plane.admin.apply(text);

    Policy names = plane.admin.policy();
    try (var audit = new AuditReader(plane.credentials(Role.AUDITOR, "a"), plane.admin::cells)) {
      assertThat(audit.page(Search.ALL.category(names, "payments")).records()).isEmpty();
      assertThat(audit.page(Search.ALL.category(names, "health")).records())
          .map(found -> RecordView.of(found, names))
          .allMatch(view -> List.of("health").equals(view.categories()))
          .extracting(RecordView::id)
          .contains(waiver.getAuditId());
    }
  }

  @Test
  @Order(8)
  void textOfARollbackHasTheSourcesThatItKept() {
    var back = CommitRequest.newBuilder().setChange(Change.newBuilder().setRollbackTo(1));
    plane.admin.apply(back.build(), step -> {});
    String shown = plane.admin.stored(PolicyQuery.getDefaultInstance()).getYaml();
    assertThat(shown)
        .contains("survey: {categories: [religion]", "new_route: {categories: [religion]");
    plane.admin.apply(shown);
  }

  @Test
  @Order(9)
  void dataThatAServiceHoldsGainsTheCategoryUntilItsProcessRestarts(@TempDir Path dir) {
    try (Enforcer keeper = plane.enforcer("keeper");
        Enforcer bystander = plane.enforcer("bystander")) {
      Gate gate = keeper.gate();
      try (Scope task = Custody.current().resume(Custody.Tenure.CALLBACK);
          Scope job = keeper.enter("diary")) {
        assertThat(gate.send(gate.target("ads"))).isEqualTo(Label.PUBLIC);
        assertThat(apply("diary").getNotesList())
            .singleElement()
            .asString()
            .endsWith("religion: keeper");
        assertThat(gate.send(gate.target("ranker"))).isEqualTo(keeper.label("religion"));
        assertThatThrownBy(() -> gate.send(gate.target("ads")))
            .isInstanceOf(BlockedException.class);
      }
      store(bystander, "unrelated", "ads");
    }
    Path sent = dir.resolve("sent");
    List<String> args =
        List.of("" + plane.credentialsDir(Role.SERVICE, "keeper"), plane.seeds().get(0), "" + sent);
    Child restarted = plane.launch("keeper", Restarted.class, args);
    await().atMost(Plane.LONG).until(() -> !restarted.alive());
    assertThat(sent).exists();
  }

  @Test
  @Order(9)
  void aNewEnforcerInTheSameProcessIsNoRestart() {
    try (Enforcer first = plane.enforcer("reloader")) {
      store(first, "memo", "ads");
    }
    apply("memo");
    try (Enforcer second = plane.enforcer("reloader")) {
      assertThatThrownBy(() -> store(second, "unrelated", "ads"))
          .isInstanceOf(BlockedException.class);
    }
  }

  @Test
  @Order(9)
  void aProcessThatGetsTheDataDuringTheChangeIsLabelledByApplyingAgain() {
    String text = with("notes");
    long version = plane.admin.commit(text).getVersion();
    try (Enforcer late = plane.enforcer("newcomer")) {
      Gate gate = late.gate();
      gate.check(Label.PUBLIC, gate.self(), "notes", "");
      assertThatThrownBy(() -> plane.admin.fence(version, step -> {}))
          .hasMessageContainingAll("is in force", "newcomer", "Apply the same text again");
      assertThat(gate.floor()).isEqualTo(Label.PUBLIC);
      apply("notes");
      assertThat(gate.floor()).isEqualTo(late.label("religion"));
    }
  }

  @Test
  @Order(9)
  void aPeerThatRemembersHoldsEarlierCopiesAsAStoreDoes() {
    try (Enforcer cacher = plane.enforcer("cacher");
        Scope request = cacher.enter("letters")) {
      for (String peer : List.of("cache", "model")) {
        cacher.gate().begin(request.zone(), cacher.gate().target(peer).asPeer()).close();
      }
    }
    assertThat(open(with("letters"))).containsExactly("cache");
    apply("letters", "cache");
  }

  @Test
  @Order(10)
  void afterAnEnforcerDiedAllThatThePolicyAllowedIsOpenButNotForANewRoute() {
    Path credentials = plane.credentialsDir(Role.SERVICE, "doomed");
    plane.credentials(Role.SERVICE, "doomed");
    Child doomed =
        plane.launch("doomed", ShortLived.class, List.of("" + credentials, plane.seeds().get(0)));
    await().atMost(Plane.LONG).until(() -> !doomed.alive());

    String text = with("form");
    CopiesView copies = copies(text);
    assertThat(copies.gaps()).singleElement().asString().startsWith("doomed: an enforcer died");
    assertThat(copies.stores().get(0).names()).containsExactly("t_*");
    assertThatThrownBy(() -> plane.admin.apply(text)).hasMessageContaining("gaps: t_*");

    privacy.waive(waiver(text).setUnrecorded(true).build());
    apply("form");
    plane.client(Role.OWNER, "finance").approve(with("another_new_route"));
    privacy.approve(with("another_new_route"));
    apply("another_new_route");

    CopiesView later = copies(with("idle"));
    ExpectedFailure.of("dead-enforcer-leaves-gap", () -> assertThat(later.open()).isZero());
  }

  @Test
  @Order(11)
  void aRootRefusesToPreviewWhatItsHeapCannotHold() {
    String padding = "#".repeat(Policy.MAX_TEXT_LENGTH - with().length());
    assertThatThrownBy(() -> copies(with() + padding))
        .hasMessageContainingAll("OUT_OF_RANGE", "larger heap");
    assertThatThrownBy(() -> plane.admin.commit(with() + padding))
        .hasMessageContainingAll("OUT_OF_RANGE", "larger heap");
    assertThat(copies(with() + "#".repeat(100_000)).open()).isZero();
  }

  @Test
  @Order(12)
  void anEnforcerThatTheAuditNeverHeardOfIsAGap() {
    try (var unheard = new AuditClient(plane.credentials(Role.SERVICE, "relay"), List::of)) {
      assertThat(copies(with("idle")).gaps()).noneMatch(gap -> gap.startsWith("relay"));
      unheard.signIn(new RemoteRegistry(plane.admin.registry()), Plane.LONG);
    }
    assertThat(copies(with("idle")).gaps())
        .contains("relay: an enforcer started while the audit was down, and never reported");
  }

  @Test
  @Order(9)
  void anEnforcerThatReportsAfterItHasSignedInIsNoGap() {
    AtomicBoolean auditUp = new AtomicBoolean();
    String never = "latecomer: an enforcer started while the audit was down, and never reported";
    var cells = plane.admin.cells();
    try (var late =
        new AuditClient(
            plane.credentials(Role.SERVICE, "latecomer"),
            () -> auditUp.get() ? cells : List.of())) {
      late.signIn(new RemoteRegistry(plane.admin.registry()), Plane.LONG);
      assertThat(copies(with("idle")).gaps()).contains(never);
      auditUp.set(true);
      late.report(new Tally(1, 2, 1, List.of(), 0, Map.of()));
      await().atMost(Plane.LONG).until(() -> !copies(with("idle")).gaps().contains(never));
    }
    assertThat(copies(with("idle")).gaps()).doesNotContain(never);
  }

  /** Sends public data to ads, and leaves a file if that went through. */
  static final class Restarted {
    private Restarted() {}

    public static void main(String[] args) throws IOException {
      try (Enforcer enforcer = Enforcer.connect(Path.of(args[0]), List.of(args[1]))) {
        store(enforcer, "unrelated", "ads");
      }
      Files.createFile(Path.of(args[2]));
    }
  }

  /** Makes a copy, and dies before it has reported that. */
  static final class ShortLived {
    private ShortLived() {}

    public static void main(String[] args) {
      store(Enforcer.connect(Path.of(args[0]), List.of(args[1])), "form", "t_unreported");
      Runtime.getRuntime().halt(0);
    }
  }

  private static void store(Enforcer enforcer, String route, String store) {
    Gate gate = enforcer.gate();
    try (Scope task = Custody.current().resume(Custody.Tenure.CALLBACK);
        Scope request = enforcer.enter(route)) {
      gate.send(gate.target(store));
    }
  }

  private static CopiesView copies(String text) {
    return CopiesView.of(plane.admin.copies(AdminClient.change(text)));
  }

  private static WaiveRequest.Builder waiver(String text) {
    return WaiveRequest.newBuilder().setChange(AdminClient.change(text)).setReason("emptied");
  }

  private static CommitReply apply(String... religious) {
    CommitReply reply = plane.admin.apply(with(religious));
    List.of(religious).forEach(name -> sources.put(name, "religion"));
    return reply;
  }

  /** The policy in force, with religion added to some sources. */
  private static String with(String... religious) {
    Map<String, String> all = new TreeMap<>(sources);
    List.of(religious).forEach(name -> all.put(name, "religion"));
    StringBuilder text = new StringBuilder(RULES);
    all.forEach(
        (name, label) ->
            text.append("  %s: {categories: [%s], absent: true}\n".formatted(name, label)));
    return text.toString();
  }
}
