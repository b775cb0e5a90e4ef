package dev.pmesh.benchmarks.control;

import static dev.pmesh.benchmarks.control.Figures.millis;
import static dev.pmesh.benchmarks.control.Figures.print;
import static dev.pmesh.benchmarks.control.Figures.spread;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ChoiceImport;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times withdrawals, each a call of its own, under a fleet of real enforcers. */
@Command(name = "ConsentBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ConsentBenchmark implements Callable<Integer> {
  private static final int MEMBERS = 60_000_000;
  private static final String POLICY =
      """
      purposes: [ads]
      categories: {}
      consent: {ads: opt_out}
      destinations:
        service: {kind: service, carrier: true}
      """
          + IntStream.range(0, Traffic.FLOWS)
              .mapToObj("  table_%d: {kind: table, carrier: true}\n"::formatted)
              .collect(Collectors.joining());

  @Option(names = "--enforcers")
  private int enforcers = 1_800;

  @Option(names = "--cells")
  private int cells = 1;

  @Option(
      names = "--imported",
      description = "Withdrawals that are there before the enforcers start.")
  private int imported = 600_000;

  @Option(names = "--blocks", description = "Audited blocks a second, over all enforcers.")
  private int blocks;

  @Option(
      names = "--freeze-zone",
      description =
          "Adds a round in which the zone of the roots' leader freezes. Use it with --cells 0.")
  private boolean freezeZone;

  @Option(
      names = "--freeze-machine",
      description = "Adds one in which a tenth of the enforcers do.")
  private boolean freezeMachine;

  @Option(names = "--outage", description = "Ends by killing all control nodes, under panels.")
  private boolean outage;

  @Option(names = "--uuids", description = "Members have these, and not integers.")
  private boolean uuids;

  @Option(names = "--rate", description = "Withdrawals a second.")
  private int rate = 1_000;

  @Option(names = "--seconds", description = "Of each of three rounds. The first warms up.")
  private int seconds = 20;

  private final SplittableRandom random = new SplittableRandom(1);

  public static void main(String[] args) {
    System.exit(new CommandLine(new ConsentBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-consent");
    print("%d enforcers, %d cells; logs in %s", enforcers, cells, dir);
    try (Fleet fleet = new Fleet(dir, cells, 4_000, 90_000);
        var admin = new AdminClient(fleet.credentials(Role.ADMIN, "admin"), fleet.seeds())) {
      long version = fleet.applyFirst(POLICY);
      ConsentClient consent = admin.consent();
      long start = System.nanoTime();
      ChoiceImport all = new ChoiceImport();
      for (int i = 0; i < imported; i++) {
        long share = MEMBERS / imported;
        all.add(
            uuids
                ? withdrawal()
                : new Choice(i * share + random.nextLong(share), Choice.Action.WITHDRAW, "ads"));
      }
      consent.fence(consent.load(all, Outset.ago(Duration.ZERO), more -> {}).edition(), step -> {});
      print("import of %d: %.0f ms", imported, millis(start, System.nanoTime()));
      start = System.nanoTime();
      // Each enforcer has its own copy, and another while it joins.
      long each = Math.min(uuids ? Long.MAX_VALUE : MEMBERS / 6, imported * 9L);
      fleet.hostHeapMb += (int) ((2 * each * enforcers / Fleet.HOSTS) >> 20);
      fleet.panels = freezeZone || freezeMachine || outage;
      fleet.startEnforcers(enforcers, blocks);
      print("mass start, JVMs included: %.0f ms", millis(start, fleet.awaitLeases(version, start)));
      for (int round = 0; round < 3; round++) {
        round(fleet, consent);
      }
      if (fleet.panels) {
        fail(fleet, consent, fleet.leadersZone(admin));
      }
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }

  private void fail(Fleet fleet, ConsentClient consent, List<Child> zone)
      throws InterruptedException {
    if (outage) {
      long start = System.nanoTime();
      fleet.control().forEach(Child::kill);
      while (fleet.lapsesSince(start) == 0) {
        Thread.sleep(100);
      }
      print("from the outage to the first lapse: %.0f ms", millis(start, System.nanoTime()));
    } else {
      List<Child> lost = freezeZone ? zone : fleet.hosts.subList(0, 1);
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
          .execute(() -> lost.forEach(Child::pause));
      round(fleet, consent);
    }
  }

  private void round(Fleet fleet, ConsentClient consent) throws InterruptedException {
    Duration roots = Fleet.cpu(fleet.roots);
    Duration wardens = Fleet.cpu(fleet.wardens);
    Duration hosts = Fleet.cpu(fleet.hosts);
    long start = System.nanoTime();
    List<CompletableFuture<Double>> waits = new ArrayList<>();
    for (long i = 0; i < (long) rate * seconds; i++) {
      long due = start + TimeUnit.SECONDS.toNanos(i) / rate;
      TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
      List<Choice> one = List.of(withdrawal());
      waits.add(
          consent
              .applyAsync(one, Outset.ago(Duration.ZERO))
              .thenApply(done -> millis(due, System.nanoTime())));
    }
    print(
        "withdrawal, fence included: %s",
        spread(waits.stream().map(CompletableFuture::join).toList()));
    double took = millis(start, System.nanoTime());
    print(
        "  cores: roots %.2f, wardens %.2f, enforcers %.2f; lapsed leases: %d",
        Fleet.cpu(fleet.roots).minus(roots).toMillis() / took,
        Fleet.cpu(fleet.wardens).minus(wardens).toMillis() / took,
        Fleet.cpu(fleet.hosts).minus(hosts).toMillis() / took,
        fleet.lapsesSince(start));
  }

  private Choice withdrawal() {
    return uuids
        ? Choice.withdraw(new UUID(random.nextLong(), random.nextLong()).toString(), "ads")
        : new Choice(random.nextLong(MEMBERS), Choice.Action.WITHDRAW, "ads");
  }
}
