package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.audit.report.FlowRow;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.Replay;
import dev.pmesh.checker.History;
import dev.pmesh.checker.Judge;
import dev.pmesh.checker.Provenance;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds what the privacy team is told against what the checker's histories say really happened. */
class PrivacyAnswersTest {
  private record Arrival(String category, String destination) {}

  private static final Multiset<Arrival> truth = HashMultiset.create();
  private static final Multiset<String> declassified = HashMultiset.create();
  private static Workload workload;
  private static Cluster control;
  private static AdminClient admin;
  private static Policy policy;
  private static FlowReport report;

  @BeforeAll
  static void run(@TempDir Path dir) throws IOException {
    Path file =
        Workloads.edited(
            "demo",
            dir,
            demo -> {
              demo.put("duration_s", 6).putArray("timeline");
              demo.putObject("windows").putArray("steady").add(0).add(6);
              ((ObjectNode) demo.at("/queries/0")).put("per_request", 0.3);
            });
    RunOptions options = Workloads.options(40, false);
    RunFolder folder = new RunFolder(dir.resolve("run"));
    assertThat(Bench.run(file, options, Site.HERE, folder.dir(), line -> {}).problems()).isEmpty();
    workload = folder.workload(options);
    readHistories(folder);

    ClusterFolder nodes = new ClusterFolder(folder.cluster());
    control = new Cluster(nodes.topology(), 0, nodes);
    control.start();
    admin = new AdminClient(nodes.credentials(Role.ADMIN), nodes.controlAddresses());
    policy = admin.policy();
    try (var audit = new AuditReader(nodes.credentials(Role.ADMIN), admin::cells)) {
      report =
          await()
              .atMost(Duration.ofMinutes(1))
              .ignoreExceptions()
              .until(
                  () -> audit.flows(Instant.EPOCH, Instant.now()),
                  r -> r.completeness().complete());
    }
  }

  private static void readHistories(RunFolder folder) throws IOException {
    List<String> categories = workload.rules().categories();
    Judge.replay(
        folder.history(),
        new History() {
          @Override
          public void delivered(String to, Provenance payload, long from, long until, String by) {
            payload.indexes().forEach(i -> truth.add(new Arrival(categories.get(i), to)));
          }

          @Override
          public void declassified(String name, String service, long from, long to, String id) {
            declassified.add(name);
          }
        });
  }

  @AfterAll
  static void stop() {
    try (Cluster nodes = control;
        AdminClient client = admin) {
      assertThat(truth).isNotEmpty();
    }
  }

  @Test
  void flowsShowEveryArrivalOfEveryCategoryFromPlacesThatExist() {
    assertThat(truth.elementSet())
        .allSatisfy(
            arrival ->
                assertThat(allowed(arrival.category).map(FlowRow::destination))
                    .as("%s", arrival)
                    .contains(arrival.destination));
    assertThat(allowed("religion").map(FlowRow::destination))
        .contains("match_suggestions")
        .doesNotContain("ad_server", "ad_targeting", "analytics_log", "training_set");
    assertThat(allowed("clicks").map(FlowRow::source))
        .contains(workload.warehouse().tables().get(0).name())
        .allMatch(source -> source.equals("browse") || policy.destination(source).known());
    assertThat(report.gaps()).isEmpty();
  }

  @Test
  void diffOfATighterRuleShowsAllDeliveriesThatItWouldHaveStopped() throws IOException {
    Replay replay =
        replay(edited(text -> text.withObject("/categories/clicks").putArray("deny").add("ads")));

    for (String place : List.of("ad_server", "ad_targeting")) {
      assertThat(count(replay.broken(), place))
          .isGreaterThanOrEqualTo(truth.count(new Arrival("clicks", place)))
          .isPositive();
    }
    assertThat(count(replay.broken(), "match_suggestions")).isZero();
  }

  @Test
  void diffWithoutTheDeclassifierShowsEachOfItsUses() throws IOException {
    Replay replay = replay(edited(text -> text.remove("declassifiers")));

    assertThat(count(replay.broken(), "score_only"))
        .isEqualTo(declassified.count("score_only"))
        .isPositive();
  }

  /** All affinity is made from rows of the table beliefs, so it shows where those rows went. */
  @Test
  void newCategoryOfASourceShowsWhereItsDataWentAndWaitsForTheCopies() throws IOException {
    Set<String> reached =
        truth.stream()
            .filter(arrival -> arrival.category.equals("affinity"))
            .map(Arrival::destination)
            .collect(Collectors.toSet());
    assertThat(reached).contains("activity", "tastes", "analytics_log");
    String candidate = edited(PrivacyAnswersTest::addSecret);

    Replay replay = replay(candidate);
    assertThat(count(replay.relabelled(), "matcher")).isPositive();
    assertThat(replay.downstream().stream().map(change -> change.flow().destination()))
        .contains("analyst", "analytics_log");

    CopiesView copies = CopiesView.of(admin.copies(AdminClient.change(candidate)));
    Stream<String> traced =
        reached.stream().filter(name -> policy.destination(name).kind().isStore());
    // These were loaded past the guard, so nothing shows where their rows came from.
    Stream<String> loaded =
        Stream.concat(
            Stream.of("beliefs"),
            workload.warehouse().tables().stream().map(table -> table.name()));
    assertThat(copies.stores())
        .filteredOn(stores -> !stores.path().isEmpty())
        .flatExtracting(CopiesView.Stores::names)
        .containsExactlyInAnyOrderElementsOf(Stream.concat(traced, loaded).toList());
    assertThat(copies.stores())
        .filteredOn(stores -> stores.path().contains("matcher"))
        .flatExtracting(CopiesView.Stores::names)
        .containsExactlyInAnyOrder("activity", "tastes");
    assertThat(copies.gaps()).as("every enforcer was stopped in order").isEmpty();
    assertThatThrownBy(() -> admin.apply(candidate)).hasMessageContainingAll("activity", "tastes");
  }

  private static void addSecret(ObjectNode text) {
    text.withObject("/categories/secret")
        .put("owner", "privacy")
        .putArray("allow")
        .add("carry")
        .add("matchmaking");
    text.withArray("/sources/beliefs").add("secret");
  }

  private static String edited(Consumer<ObjectNode> edit) throws IOException {
    var text = (ObjectNode) Json.MAPPER.readTree(new PolicyText(workload).of(workload.rules()));
    edit.accept(text);
    return text.toPrettyString();
  }

  private static Replay replay(String candidate) {
    return Replay.of(report, policy, policy.next(candidate));
  }

  private static long count(List<Replay.Change> changes, String destination) {
    return changes.stream()
        .map(Replay.Change::flow)
        .filter(flow -> flow.destination().equals(destination))
        .mapToLong(FlowRow::count)
        .sum();
  }

  private static Stream<FlowRow> allowed(String category) {
    return FlowsView.of(report, policy, category, null).flows().stream()
        .filter(flow -> flow.outcome().equals("allowed"));
  }
}
