package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What peers remember, with real roots, so that readers go by their leased copies. */
class PeerMemoryTest {
  private static final List<String> CATEGORIES = List.of("religion", "health", "politics");
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        health: {owner: privacy, allow: [matchmaking]}
        politics: {owner: privacy, allow: [matchmaking]}
      destinations:
        "app-*": {kind: service, carrier: true}
        cache: {kind: sink, purposes: [matchmaking]}
        other: {kind: sink, purposes: [matchmaking]}
      """;

  @Test
  void aReaderThatHasJustAskedKnowsOfEachRiseByTheTimeItIsSent(@TempDir Path dir) throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(5))) {
      plane.admin.apply(POLICY);
      Gate writer = plane.enforcer("app-writer").gate();
      Gate reader = plane.enforcer("app-reader").gate();
      Label sent = Label.PUBLIC;
      for (String category : CATEGORIES) {
        Label label = writer.lastPolicy().label(List.of(category));
        assertThat(heldBy(reader, "cache")).isEqualTo(sent);
        try (Transfer send =
            unrefused(
                () ->
                    writer.begin(
                        writer.open(label, "test", null), writer.target("cache").asPeer()))) {
          sent = sent.join(label);
          assertThat(heldBy(reader, "cache")).isEqualTo(sent);
        }
      }
      assertThat(heldBy(reader, "other")).isEqualTo(Label.PUBLIC);

      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(plane::start);
      assertThat(heldBy(plane.enforcer("app-later").gate(), "cache")).isEqualTo(sent);
    }
  }

  @Test
  void aReaderGoesOnWithoutTheRootsAndStillHearsOfTheNextRise(@TempDir Path dir) throws Exception {
    try (Plane plane = new Plane(dir, 3, FenceFaults.SHORT_TERM, FenceFaults.ENDLESS)) {
      plane.admin.apply(POLICY);
      Gate writer = plane.enforcer("app-writer").gate();
      Gate reader = plane.enforcer("app-reader").gate();
      long asked = HolderClock.nanos();
      await()
          .atMost(Plane.LONG)
          .during(Duration.ofSeconds(1))
          .until(
              () ->
                  heldBy(reader, "cache").equals(Label.PUBLIC)
                      && reader.registry().isReserved(PeerMarks.CHANGE, asked));

      plane.roots.forEach(root -> plane.node(root).kill());
      FenceFaults.awaitReserve(reader.registry());
      assertThat(reader.heldBy(reader.target("cache").asPeer())).isEqualTo(Label.PUBLIC);

      plane.roots.forEach(plane::start);
      Label label = writer.lastPolicy().label(List.of("religion"));
      try (Transfer send =
          unrefused(
              () ->
                  writer.begin(
                      writer.open(label, "test", null), writer.target("cache").asPeer()))) {
        assertThat(heldBy(reader, "cache")).isEqualTo(label);
      }
    }
  }

  private static Label heldBy(Gate gate, String peer) {
    return unrefused(() -> gate.heldBy(gate.target(peer).asPeer()));
  }

  /** The first answer that is no refusal, which a lapsed lease may cause. */
  private static <T> T unrefused(Callable<T> attempt) {
    return await()
        .atMost(Plane.LONG)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreException(RefusedException.class)
        .until(attempt, answer -> true);
  }
}
