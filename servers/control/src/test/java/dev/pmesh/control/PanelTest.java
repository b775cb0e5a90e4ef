package dev.pmesh.control;

import static dev.pmesh.control.Policies.CONSENTING;
import static dev.pmesh.control.Policies.MEMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Consents;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Nine enforcers on three machines, each in a zone of its own, so that each panel has the six on
 * the other two. They run in four processes, which can be cut off in several ways.
 */
class PanelTest extends FenceFaults {
  /** A fence that waits out a reserve takes over 75 s. */
  private static final Duration BEFORE_A_RESERVE_ENDS = Duration.ofSeconds(40);

  private static final Duration PAST_GRANTS_AND_SLICES = Duration.ofSeconds(9);

  private record Group(int id, List<Integer> ports, Child process) {
    /** When the attempts began that ended so. */
    List<Long> attempts(String destination, Outcome outcome) throws IOException {
      String written = Files.readString(process.launch().log());
      String prefix = "attempt " + destination + " " + outcome + " ";
      return Splitter.on('\n')
          .splitToStream(written.substring(0, written.lastIndexOf('\n') + 1))
          .filter(line -> line.startsWith(prefix))
          .map(line -> Long.valueOf(line.substring(prefix.length())))
          .toList();
    }

    void awaitAttempt(String destination, Outcome outcome, long after) {
      await()
          .atMost(BEFORE_A_RESERVE_ENDS)
          .until(() -> attempts(destination, outcome).stream().anyMatch(at -> at - after > 0));
    }
  }

  private final List<Group> all = new ArrayList<>();
  private Plane plane;
  private Firewall firewall;
  private Consents consent;

  @Test
  void aFencePassesThoseWhoAreCutOffWhileWorkOutlivesTheControlPlane() throws Exception {
    try (Firewall rules = new Firewall();
        Plane started = new Plane(dir, 3)) {
      firewall = rules;
      plane = started;
      plane.admin.apply(CONSENTING);
      Group few = group("a", "b", "b");
      Group restOfA = group("a", "a");
      Group restOfB = group("b");
      Group zoneC = group("c", "c", "c");
      consent = plane.enforcer("ranker").consent();

      cutOffFromTheWardensAlone(zoneC);
      cutOffWithNoQuorum(few, List.of());
      cutOffWithNoQuorum(zoneC, List.of(plane.node(plane.leader())));
      cutOffWithAQuorum(List.of(few, restOfA, restOfB));
      outageTogetherWithTheLossOf(zoneC);
    }
  }

  /** Its signers hand the withdrawal over, so it obeys that and goes on with the rest. */
  private void cutOffFromTheWardensAlone(Group group) throws IOException {
    long calm = awaitCalm();
    firewall.bar(
        List.of(group.id),
        plane.seeds().stream().map(node -> HostAndPort.fromString(node).getPort()).toList());
    long acknowledged = withdraw().join();
    group.awaitAttempt("ranker", Outcome.ALLOWED, acknowledged + PAST_GRANTS_AND_SLICES.toNanos());
    assertThat(group.attempts("ranker", Outcome.REFUSED)).allMatch(at -> at - calm < 0);
    healAndJudge(acknowledged);
  }

  private void cutOffWithNoQuorum(Group group, List<Child> controlNodes) throws IOException {
    long calm = awaitCalm();
    firewall.isolate(List.of(group.id), group.ports);
    controlNodes.forEach(Child::pause);
    CompletableFuture<Long> fence = withdraw();
    assertThat(fence).succeedsWithin(BEFORE_A_RESERVE_ENDS);
    group.awaitAttempt("ranker", Outcome.REFUSED, fence.join());
    for (Group other : all.stream().filter(one -> !one.equals(group)).toList()) {
      other.awaitAttempt("ranker", Outcome.ALLOWED, fence.join());
      assertThat(other.attempts("ranker", Outcome.REFUSED)).allMatch(at -> at - calm < 0);
    }
    controlNodes.forEach(Child::resume);
    healAndJudge(fence.join());
  }

  /** They cannot tell that from an outage, so they go on, and the fence waits. */
  private void cutOffWithAQuorum(List<Group> side) throws IOException {
    long calm = awaitCalm();
    firewall.isolate(
        side.stream().map(Group::id).toList(),
        side.stream().flatMap(group -> group.ports.stream()).toList());
    CompletableFuture<Long> fence = withdraw();
    for (Group group : side) {
      group.awaitAttempt("ads", Outcome.ALLOWED, calm + PAST_GRANTS_AND_SLICES.toNanos());
    }
    assertThat(fence).isNotDone();
    firewall.heal();
    healAndJudge(fence.join());
  }

  private void outageTogetherWithTheLossOf(Group lost) throws IOException {
    long calm = awaitCalm();
    lost.process.pause();
    plane.roots.forEach(node -> plane.node(node).kill());
    for (Group group : all.stream().filter(one -> !one.equals(lost)).toList()) {
      group.awaitAttempt("ads", Outcome.ALLOWED, calm + PAST_GRANTS_AND_SLICES.toNanos());
      assertThat(group.attempts("ranker", Outcome.REFUSED)).allMatch(at -> at - calm < 0);
    }
    lost.process.kill();
  }

  /** Gives the time of the acknowledgement. */
  private CompletableFuture<Long> withdraw() {
    long began = System.nanoTime();
    return CompletableFuture.supplyAsync(
        () -> {
          consent.withdraw(MEMBER, "ads");
          long now = System.nanoTime();
          System.out.println(
              "Acknowledged after " + Duration.ofNanos(now - began).toMillis() + " ms");
          return now;
        },
        task -> new Thread(task).start());
  }

  private void healAndJudge(long acknowledged) throws IOException {
    firewall.heal();
    for (Group group : all) {
      group.awaitAttempt("ads", Outcome.BLOCKED, acknowledged);
      assertThat(group.attempts("ads", Outcome.ALLOWED)).allMatch(at -> at - acknowledged < 0);
    }
    consent.grant(MEMBER, "ads");
  }

  /** Until all have their panels and send to ads. */
  private long awaitCalm() {
    long now = System.nanoTime();
    all.forEach(group -> group.awaitAttempt("ads", Outcome.ALLOWED, now));
    await()
        .atMost(Plane.LONG)
        .pollInterval(Duration.ofMillis(500))
        .during(Duration.ofSeconds(2))
        .until(
            () ->
                plane.admin.status().getNodesList().stream()
                    .allMatch(node -> node.getAsRoot().getPanels().getZone() == 9));
    return System.nanoTime();
  }

  private Group group(String... zones) throws IOException {
    plane.credentials(Role.SERVICE, "gateway");
    List<Integer> ports = Stream.generate(Ports::free).limit(zones.length).toList();
    List<String> args = new ArrayList<>();
    args.add(plane.credentialsDir(Role.SERVICE, "gateway").toString());
    args.add(String.join(",", plane.seeds()));
    for (int i = 0; i < zones.length; i++) {
      args.add(zones[i] + ":" + ports.get(i));
    }
    int id = 40_000 + all.size();
    List<String> wrapper = new ArrayList<>(List.of(firewall.wrapper(id)));
    if (zones.length == 1) {
      wrapper.add("env");
      Listeners.environment(args.remove(2))
          .forEach((name, value) -> wrapper.add(name + "=" + value));
    }
    Child process =
        plane.launch("group" + id, Listeners.class, args, wrapper.toArray(String[]::new));
    Group group = new Group(id, ports, process);
    all.add(group);
    return group;
  }
}
