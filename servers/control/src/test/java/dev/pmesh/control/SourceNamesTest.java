package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.link.StoreNames;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import dev.pmesh.protocol.internal.link.Inventory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The roots and enrolment hold sources against the names that exist. */
class SourceNamesTest {
  private static Plane plane;
  private static String text =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        "t_*": {kind: table, carrier: true}
        creeds: {kind: table, carrier: true}
      sources:
        t_members.faith: [religion]
      """;

  @BeforeAll
  static void start(@TempDir Path dir) {
    plane = new Plane(dir, 3, Duration.ofSeconds(3));
    plane.admin.apply(text);
    enrol("main", Map.of("t_members", Set.of("faith", "church"), "t_old", Set.of("id")));
  }

  @AfterAll
  static void stop() throws Exception {
    plane.close();
  }

  @Test
  void aSlipIsRejectedWithItsLineAndTheRightNameIsApplied() {
    assertThatThrownBy(() -> apply("t_members.churh"))
        .hasMessageContainingAll("INVALID_ARGUMENT: line ", "t_members has no such column");
    assertThatThrownBy(() -> apply("t_member.church"))
        .hasMessageContaining("may be meant for t_members.church");
    apply("t_members.church");
    assertThat(plane.admin.policy().source("t_members.church")).isPresent();
  }

  @Test
  void aNewNameGetsItsSourceOnlyOnceEnrolmentHasToldOfIt() {
    assertThatThrownBy(() -> apply("t_new")).hasMessageContaining("pmesh sql enrol");
    enrol("main", Map.of("t_old", Set.of("id"), "t_new", Set.of("id")));
    apply("t_new");
  }

  @Test
  void aWhollyWrongNameDoesNotPassForARoute() {
    assertThatThrownBy(() -> apply("congregation"))
        .hasMessageContaining("write route:congregation");
    apply("route:congregation");
  }

  @Test
  void aListedTableNeedsEnrolmentTooUnlessItIsSaidToBeAbsent() {
    enrol("main", Map.of("t_beliefs", Set.of("id")));
    assertThatThrownBy(() -> apply("creeds")).hasMessageContaining("pmesh sql enrol");
    text += "  creeds: {categories: [religion], absent: true}\n";
    plane.admin.apply(text);
    Map<String, Set<String>> tables = Map.of("t_beliefs", Set.of("id"), "creeds", Set.of("id"));
    enrol("main", tables);
    apply("t_beliefs");
  }

  @Test
  void shardsOfManyTablesShareTheirPagesAndEnrollingAgainAddsNone() {
    Map<String, Set<String>> tables = new HashMap<>();
    for (int i = 0; i < 25_000; i++) {
      tables.put("t_" + i, Set.of("id", "member", "created_at", "value_" + i));
    }
    enrol("shard0", tables);
    long pages = pages();
    enrol("shard1", tables);
    enrol("shard1", tables);
    assertThat(pages()).isEqualTo(pages).isGreaterThan(5);

    assertThatThrownBy(() -> apply("table:main/t_9.value_9")).hasMessageContaining("names nothing");
    apply("table:shard1/t_9.value_9");
  }

  private static long pages() {
    return plane.admin.registry().labels(Inventory.PREFIX).keySet().stream()
        .map(key -> key.substring(0, key.indexOf("/table:")))
        .distinct()
        .count();
  }

  private static void apply(String source) {
    String next = text + "  '" + source + "': [religion]\n";
    plane.admin.apply(next);
    text = next;
  }

  private static void enrol(String database, Map<String, Set<String>> tables) {
    new StoreNames(
            new RemoteRegistry(plane.admin.registry()),
            new Stock(Qualifier.database(database), tables))
        .admit(plane.admin.policy());
  }
}
