package dev.pmesh.weaver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.agent.AgentJar;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * The optimising compiler leaves out each branch that it has never seen taken, and a method whose
 * code meets one is thrown away. A service then compiles for seconds, so a new policy must be only
 * new data.
 */
@Timeout(300)
class NewPolicyTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads, training]
      categories:
        basics: {owner: product, allow: [matchmaking, ads]}
        photos: {owner: product, allow: [matchmaking, training]}
      heap_exempt: [com.acme.Meters]
      destinations:
        gateway: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        events: {kind: topic, purposes: [matchmaking]}
        members: {kind: sink, purposes: [matchmaking], stateless: true}
      sources:
        home: [basics]
        members: []
      """;

  private static final String NO_TRAINING =
      POLICY.replace("[matchmaking, training]", "[matchmaking]");
  private static final String NO_ADS = NO_TRAINING.replace("[matchmaking, ads]", "[matchmaking]");

  /** Optimised code met a branch that it lacked. The frames are innermost first. */
  private record Trap(long millis, String frames) {}

  /** Gives each version as a delta, as wardens do, and counts the blocks. */
  private static final class Control implements ControlLink, AuditSink {
    final TestMesh mesh = TestMesh.start(POLICY);
    final AtomicInteger blocks = new AtomicInteger();
    private Policy policy = mesh.policy();
    private @Nullable Leaseholder holder;

    void apply(String text) {
      grant(policy.applyDelta(policy.next(text).deltaFrom(policy)));
    }

    private void grant(Policy next) {
      policy = next;
      holder.hold(policy, HolderClock.nanos() + TimeUnit.MINUTES.toNanos(5));
    }

    @Override
    public void start(Leaseholder holder) {
      this.holder = holder;
      renewSoon();
    }

    @Override
    public void renewSoon() {
      grant(policy);
    }

    @Override
    public List<Cell> cells() {
      return List.of();
    }

    @Override
    public Registry registry() {
      return mesh.registry();
    }

    @Override
    public CompletableFuture<AuditId> append(AuditEvent event) {
      return CompletableFuture.completedFuture(new AuditId(1, blocks.incrementAndGet()));
    }

    @Override
    public void report(Tally tally) {}

    @Override
    public void close() {}
  }

  /** Its requests come from a member, compute, make a call, write an event and reply. */
  public static final class Service {
    private final Control control = new Control();
    private final Enforcer enforcer =
        Enforcer.start(control.mesh.credentials(Role.SERVICE, "gateway"), control, control);
    private final Link member = enforcer.boundary().plainLink("members");
    private final Link ads = enforcer.boundary().link("ads");
    private final Store events = enforcer.boundary().appendOnlyStore("topic:events");
    private final Item item = Item.of(null, new byte[8]);
    private final byte[] photos = enforcer.label("photos").encode();

    private static final class Candidate {
      double score;
    }

    @CanIgnoreReturnValue
    private static double compute() {
      Map<Integer, Candidate> candidates = new HashMap<>();
      for (int i = 0; i < 4; i++) {
        Candidate candidate = new Candidate();
        candidates.put(i, candidate);
        candidate.score = i;
      }
      return candidates.get(1).score;
    }

    private void request() {
      try (Scope request = enforcer.enter("home")) {
        Zone zone = request.zone();
        allowed(member.receive(zone, "", () -> null));
        compute();
        if (ads.send(zone, zone.label()).denial() != null) {
          return;
        }
        zone.join(Label.decode(photos), "albums");
        byte[] unused = allowed(events.prepare(zone, zone.label(), item)).seal(item);
        allowed(member.exit().beginResting(zone, zone.label(), HandOver::close)).close();
      }
    }

    @CanIgnoreReturnValue
    private static <T> T allowed(Decision<T> decision) {
      return ((Decision.Allowed<T>) decision).value();
    }

    /** Prints the span of the first requests under a policy, and the blocks so far. */
    private void serveUnder(String policy) throws InterruptedException {
      control.apply(policy);
      long from = pause();
      request();
      request();
      long to = pause();
      System.out.println("served " + from + " " + to + " " + control.blocks);
    }

    /** A time with no trap near it. */
    private static long pause() throws InterruptedException {
      Thread.sleep(100);
      long now = System.currentTimeMillis();
      Thread.sleep(100);
      return now;
    }

    public static void main(String[] args) throws Exception {
      System.out.println("thread " + Path.of("/proc/thread-self").toRealPath().getFileName());
      Service service = new Service();
      for (int i = 0; i < 20_000; i++) {
        if (i % 100 == 0) {
          service.control.renewSoon();
        }
        service.request();
      }
      service.serveUnder(NO_TRAINING);
      service.serveUnder(NO_ADS);
      System.exit(0);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTighteningDiscardsNoCodeOfARequestAndABlockOnlyWhatItPassesThrough(@TempDir Path dir)
      throws Exception {
    Path log = dir.resolve("compiler.xml");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-Xbatch",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+LogCompilation",
                "-XX:LogFile=" + log,
                AgentJar.option(),
                "-cp",
                System.getProperty("java.class.path"),
                Service.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    List<MatchResult> spans = all("served (\\d+) (\\d+) (\\d+)", output);
    assertThat(spans).map(span -> span.group(3)).containsExactly("0", "2");

    List<Trap> traps =
        traps(Files.readString(log, ISO_8859_1), all("thread (\\d+)", output).get(0).group(1));
    assertThat(ofTheMesh(traps, spans.get(0))).isEmpty();
    assertThat(ofTheMesh(traps, spans.get(1)))
        .anyMatch(frames -> frames.contains("Destination.check"))
        .noneMatch(frames -> frames.contains("Service.compute"));
  }

  private static List<MatchResult> all(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().toList();
  }

  private static List<Trap> traps(String log, String thread) {
    long start = Long.parseLong(all("time_ms='(\\d+)'", log).get(0).group(1));
    String trap =
        "(?s)<uncommon_trap thread='%s'[^>]*compiler='c2'[^>]*stamp='([\\d.]+)'>(.*?)</uncommon_trap>";
    return all(trap.formatted(thread), log).stream()
        .map(
            found ->
                new Trap(
                    start + Math.round(1000 * Double.parseDouble(found.group(1))),
                    all("bci='(\\d+)' method='(\\S+) (\\S+) ", found.group(2)).stream()
                        .map(frame -> frame.group(2) + "." + frame.group(3) + "@" + frame.group(1))
                        .collect(joining(" < "))))
        .toList();
  }

  /**
   * Leaves out code that only looks a policy's names up, and the clock, which takes another branch
   * when its thread loses the core.
   */
  private static List<String> ofTheMesh(List<Trap> traps, MatchResult span) {
    return traps.stream()
        .filter(trap -> trap.millis >= Long.parseLong(span.group(1)))
        .filter(trap -> trap.millis <= Long.parseLong(span.group(2)))
        .map(Trap::frames)
        .filter(frames -> frames.matches(".*pmesh\\.(enforcer|weaver).*"))
        .filter(frames -> !frames.contains("HolderClock"))
        .toList();
  }
}
