package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** The label of a store's misses, with real roots and readers' real copies. */
class StoreWideLabelsTest extends Restores {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: privacy, allow: [matchmaking, ads]}
      destinations:
        app: {kind: service, carrier: true}
        cache: {kind: table, carrier: true}
        other: {kind: table, carrier: true}
      """;
  private static final Item ABSENT = Item.of(new byte[] {1}, null);

  @Test
  void aRemovalsLabelReachesAnEarlierReaderAtOnceAndOutlivesARestore() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(POLICY);
      List<String> restore = backUp(plane);
      Enforcer reader = plane.enforcer("app");
      Enforcer writer = plane.enforcer("app");
      assertThat(ofAMiss(reader, "table:cache")).isEmpty();

      Zone zone = writer.boundary().open(writer.label("religion"), "test");
      despiteRefusals(
          () ->
              writer.boundary().store("table:cache").prepare(zone, zone.label(), ABSENT).orThrow());
      assertThat(ofAMiss(reader, "table:cache")).containsExactly("religion");
      assertThat(ofAMiss(reader, "table:other")).isEmpty();
      writer.close();
      reader.close();

      loseRootsAndRestore(plane, restore);
      resume(plane, POLICY);
      assertThat(ofAMiss(plane.enforcer("app"), "table:cache")).contains("religion");
    }
  }

  private static List<String> ofAMiss(Enforcer reader, String store) {
    return despiteRefusals(
        () -> {
          Zone zone = reader.boundary().open(Label.PUBLIC, "test");
          reader.boundary().store(store).readAbsence(zone, ABSENT).orThrow();
          return reader.boundary().policy().categories(zone.label());
        });
  }

  private static <T> T despiteRefusals(Callable<T> step) {
    return await()
        .atMost(Plane.LONG)
        .pollDelay(Duration.ZERO)
        .ignoreException(RefusedException.class)
        .until(step, Objects::nonNull);
  }
}
