package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** From this build to one that reads a later version of a format, compiled here. */
class RollingUpgradeTest extends Upgrades {
  private static final Format HEADER = Format.KAFKA_HEADER;
  private static final int NOW = HEADER.newest();
  private static final int NEXT = NOW + 1;
  private static final String TOO_OLD =
      "too old for the mesh: it reads the format kafka-header up to version %d, and version %d is in use"
          .formatted(NOW, NEXT);

  /** Sends all the time, and prints each change in what comes of it and in what it may write. */
  static final class Service {
    private Service() {}

    public static void main(String[] args) throws InterruptedException {
      int next = Integer.parseInt(args[0]);
      try (Enforcer enforcer =
          Enforcer.connect(Path.of(args[1]), List.of(args).subList(2, args.length))) {
        String last = "";
        while (true) {
          boolean may = enforcer.gate().registry().mayWrite(Format.KAFKA_HEADER, next);
          String now = Policies.send(enforcer, "ranker") + " writes " + (may ? next : next - 1);
          if (!now.equals(last)) {
            System.out.println("state " + now);
          }
          last = now;
          Thread.sleep(2);
        }
      }
    }
  }

  @Test
  void aFormatIsWrittenOnceAllReadItAndNoTransferIsRefusedMeanwhile() throws Exception {
    Path later = buildThatReadsOneMore(HEADER);
    try (Plane plane = new Plane(dir, 3, TERM, Duration.ofSeconds(30))) {
      plane.admin.apply(TIGHT);
      plane.admin.upgrade(Set.of(), step -> {});
      assertThat(status(plane, HEADER).getWritten()).isEqualTo(NOW);
      Child old = serving(plane, "old", "gateway");
      plane.useBuild(later);
      Child first = serving(plane, "first", "ranker");

      for (String node : plane.roots) {
        restart(plane, node);
        if (node.equals("c0")) {
          assertHeldBack(plane, HEADER, "c1", "c2", "gateway");
        }
      }
      assertHeldBack(plane, HEADER, "gateway");
      assertThat(status(plane, HEADER).getReadersList())
          .extracting(readers -> String.join(" ", readers.getNamesList()))
          .containsExactly("gateway", "c0 c1 c2 ranker");
      List<String> backup = backUp(plane);
      Child second = serving(plane, "second", "gateway");
      assertThat(states(old)).containsExactly("ALLOWED writes " + NOW);

      // Its grants run out, and its reserve still counts.
      old.pause();
      Thread.sleep(TERM.multipliedBy(2).toMillis());
      assertHeldBack(plane, HEADER, "gateway");
      await().atMost(Plane.LONG).until(() -> status(plane, HEADER).getHeldBackByCount() == 0);
      assertThat(states(first)).containsExactly("ALLOWED writes " + NOW);

      plane.admin.upgrade(Set.of(), step -> {});
      assertThat(plane.admin.mayWrite(HEADER, NEXT)).isTrue();
      for (Child service : List.of(first, second)) {
        await().atMost(Plane.LONG).until(() -> states(service).size() > 1);
        assertThat(states(service))
            .containsExactly("ALLOWED writes " + NOW, "ALLOWED writes " + NEXT);
        service.kill();
      }

      old.resume();
      old.await("a refusal", Plane.LONG, () -> old.logTail().contains(TOO_OLD));
      await().atMost(Plane.LONG).until(() -> states(old).size() > 1);
      assertThat(states(old)).containsExactly("ALLOWED writes " + NOW, "REFUSED writes " + NOW);
      old.kill();
      plane.useBuild(null);
      Child late = start(plane, "late", "gateway");
      plane.node("c2").kill();
      plane.start("c2");
      await().atMost(Plane.LONG).until(() -> !plane.node("c2").alive() && !late.alive());
      assertThat(plane.node("c2").logTail()).contains(TOO_OLD);
      assertThat(late.logTail()).contains("RefusedException");
      assertThat(Files.readString(late.launch().log())).contains(TOO_OLD);

      // The wardens remember what a backup from before the upgrade lacks.
      plane.useBuild(later);
      loseRootsAndRestore(plane, backup);
      await().atMost(Plane.LONG).until(() -> plane.admin.mayWrite(HEADER, NEXT));
      assertThat(plane.admin.directory().getFormats().getRequiredMap())
          .containsEntry(HEADER.id(), NEXT);
    }
  }

  private static void restart(Plane plane, String node) {
    plane.node(node).stop();
    plane.start(node);
    plane.awaitWhole();
    await().atMost(Plane.LONG).until(() -> plane.status(node).getAsWarden().getGrantMillis() > 0);
  }

  private static Child start(Plane plane, String name, String service) {
    List<String> args = new ArrayList<>();
    args.add(Integer.toString(NEXT));
    args.add(plane.credentials(Role.SERVICE, service).dir().toString());
    args.addAll(plane.seeds());
    return plane.launch(name, Service.class, args);
  }

  private static Child serving(Plane plane, String name, String service) {
    Child child = start(plane, name, service);
    child.await("a first delivery", Plane.LONG, () -> child.logTail().contains("ALLOWED"));
    return child;
  }

  private static List<String> states(Child service) throws IOException {
    return Files.readAllLines(service.launch().log()).stream()
        .filter(line -> line.startsWith("state "))
        .map(line -> line.substring("state ".length()))
        .toList();
  }
}
