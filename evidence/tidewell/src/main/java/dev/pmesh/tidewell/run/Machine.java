package dev.pmesh.tidewell.run;

import com.google.common.collect.Maps;
import dev.pmesh.checker.Findings;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.tidewell.fault.Faults;
import dev.pmesh.tidewell.fault.Namespaces;
import dev.pmesh.tidewell.fault.Rig;
import dev.pmesh.tidewell.judge.Answer;
import dev.pmesh.tidewell.judge.Verdicts;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Limit;
import dev.pmesh.tidewell.report.Phases;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.report.Usage;
import dev.pmesh.tidewell.store.ShardLoader;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's part in a run, from starting its nodes to judging its history. Machines send each
 * other no commands: they agree because they work out the same plan and start at the same time.
 */
final class Machine {
  private static final int SECONDS_BETWEEN_REPORTS = 10;

  private final RunFolder folder;
  private final Site site;
  private final @Nullable Meeting meeting;
  private final double delay;
  private final Consumer<String> out;
  private final Workload workload;
  private final Layout layout;
  private final Plan plan;
  private final RunClock clock;
  private final long began;
  private final Rig rig;
  private final Cluster cluster;
  private final Processes processes;
  private final Queues queues;
  private final Mode mode;
  private final Phases phases = new Phases();
  private final List<String> problems = new ArrayList<>();

  Machine(RunFolder folder, Job job, Consumer<String> out) {
    Namespaces.switchOnLoopback();
    this.folder = folder;
    this.site = job.site();
    this.meeting = job.meeting();
    this.delay = job.delay();
    this.out = out;
    this.workload = folder.workload(job.options());
    this.layout = new Layout(workload, job.options(), site);
    this.plan = layout.plan();
    this.clock = plan.clock();
    this.began = clock.micros();
    this.rig = new Rig(workload, layout, folder.dir().resolve("faults"));
    ClusterFolder nodes = new ClusterFolder(folder.cluster());
    if (site.authority() != null) {
      nodes.adoptAuthority(Path.of(site.authority()));
    }
    this.cluster = new Cluster(layout.topology(), site.host(), nodes);
    this.processes = new Processes(folder, layout, cluster, rig);
    this.queues = new Queues(workload, plan, nodes.credentials(Role.OPERATOR));
    this.mode =
        job.options().baseline()
            ? new Mode.WithoutMesh(workload, job.options().peer(), nodes.credentials(Role.OPERATOR))
            : new Guarded(workload, plan, nodes, folder.history(), this::say);
  }

  Share run() throws IOException, SQLException, ExecutionException, InterruptedException {
    long rows = setUp();
    Child generator = processes.startGenerator();
    if (plan.options().pin()) {
      var instances = processes.byKind(generator).getOrDefault("services", List.of());
      Pinning.start(Stream.concat(instances.stream(), Stream.of(generator)).toList());
    }
    phases.ended(Phases.SERVICES, plan.generatorHosts().contains(site.host()));
    rig.addRoundTrip().ifPresent(problems::add);
    long start = start();
    Faults faults =
        new Faults(workload, layout, processes.nodes(), rig, cluster, mode::leader, this::say);
    faults.schedule(start);
    FutureTask<List<Answer>> changes = new FutureTask<>(() -> mode.changePolicy(start));
    new Thread(changes).start();
    Credentials operator = cluster.folder().credentials(Role.OPERATOR);
    List<CopyMeter> copies =
        cluster.places(Place.Kind.DATABASE).stream()
            .map(copy -> new CopyMeter(workload, clock, copy, operator))
            .toList();
    copies.forEach(copy -> copy.follow(start));
    CpuMeter cpu = new CpuMeter(processes.byKind(generator));
    cpu.follow(workload, clock, start, this::tick);

    if (generator.exitCode() != 0) {
      problems.add("the generator failed:\n" + generator.logTail());
    }
    List<Share.Injection> injections = faults.await();
    problems.addAll(faults.problems());
    problems.addAll(processes.casualties());
    List<Answer> answers = changes.get();
    long drainedBy = start + RunClock.micros(workload.duration() + plan.options().drain());
    boolean drained = drain(drainedBy);
    Findings findings = judge(answers, drainedBy);
    Map<String, Map<String, Long>> cpuByWindow = new LinkedHashMap<>();
    workload
        .windows()
        .forEach(
            (name, span) -> {
              cpuByWindow.put(name, cpu.during(span));
              cpuByWindow.put(name + Share.MACHINE, cpu.machineDuring(span));
            });
    cpuByWindow.put(Share.MACHINE, cpu.machineDuring(new Workload.Span(0, workload.duration())));
    List<Readings> readings = new ArrayList<>(List.of(Pauses.read(folder, workload, plan, start)));
    folder.figures().forEach(file -> readings.add(Json.read(file, Readings.class)));
    return new Share(
        Share.FORMAT,
        site.host(),
        start,
        Share.Outline.of(workload, plan),
        Readings.sum(readings),
        findings,
        cpu.during(new Workload.Span(0, workload.duration())),
        cpuByWindow,
        answers,
        injections,
        rows,
        drained,
        problems,
        usage(cpu.threads, copies));
  }

  private Usage usage(ThreadMeter threads, List<CopyMeter> copies) {
    Map<String, Workload.Span> spans = new LinkedHashMap<>(workload.windows());
    spans.put(Readings.WHOLE, new Workload.Span(0, workload.duration()));
    return new Usage(
        layout.topology().shape().hosts().get(site.host()),
        processes.role(),
        phases.seconds(),
        Maps.transformValues(spans, threads::during),
        Maps.transformValues(
            spans, span -> copies.stream().map(copy -> copy.during(span)).toList()),
        Limit.of(workload));
  }

  /** Starts everything but the load, and returns the number of rows loaded here. */
  private long setUp() throws IOException, SQLException {
    Json.write(folder.planFile(), plan);
    // A machine that has only stores or control nodes has no instance to create it.
    Files.createDirectories(folder.history());
    say("starting " + cluster.places().size() + " control, Kafka and PostgreSQL nodes");
    processes.startCluster();
    phases.ended(Phases.NODES, !cluster.places().isEmpty());
    say(
        plan.options().baseline()
            ? "loading the tables"
            : "applying the policy and loading the tables");
    long rows = 0;
    mode.establish();
    phases.ended(Phases.POLICY, true);
    for (int queue : groupsLedHere(Place.Kind.BROKER)) {
      queues.setUp(queue, Policy.EMPTY.next(new PolicyText(workload).of(workload.rules())));
      phases.ended(Phases.TOPICS, true);
    }
    for (int shard : groupsLedHere(Place.Kind.DATABASE)) {
      var operator =
          Postgres.dataSource(
              plan.shards().get(shard), cluster.folder().credentials(Role.OPERATOR));
      Path known = site.rows() == null ? null : Path.of(site.rows());
      rows += new ShardLoader(workload, plan, shard, mode.loader()).load(operator, known);
      phases.ended(Phases.TABLES, true);
    }
    if (plan.hosts() > 1) {
      queues.awaitTopics();
    }
    mode.importChoices();
    phases.ended(Phases.OTHERS, true);
    long instances =
        plan.instances().stream().filter(instance -> instance.host() == site.host()).count();
    say("starting " + instances + " service instances");
    processes.startServices();
    return rows;
  }

  /** The queues or shards whose first node runs here. */
  private List<Integer> groupsLedHere(Place.Kind kind) {
    return cluster.places(kind).stream()
        .filter(place -> cluster.topology().group(kind, place.group()).get(0).equals(place))
        .map(Place::group)
        .toList();
  }

  private long start() {
    long earliest = clock.micros() + RunClock.micros(plan.options().warmup() + 0.3);
    long start = site.startAt() > 0 ? RunClock.micros((double) site.startAt()) : earliest;
    if (meeting != null) {
      start = meeting.agree(earliest, clock);
    }
    start += RunClock.micros(delay);
    phases.add(Phases.SPARE, (start - earliest) / 1e6);
    if (start < earliest) {
      problems.add(
          "machine %s was ready %s ms late for the warm-up"
              .formatted(site.host(), (earliest - start) / 1000));
    }
    Json.write(folder.startFile(), start);
    say("warming up; the run starts in " + (start - clock.micros()) / 1_000_000 + " s");
    return start;
  }

  private boolean drain(long limit) {
    say("waiting for the consumers");
    // One machine can give its consumers their full time after a slow recovery. Several cannot.
    long until =
        plan.hosts() > 1 ? limit : clock.micros() + RunClock.micros(plan.options().drain());
    if (plan.hosts() > 1) {
      clock.sleepUntil(limit - RunClock.micros(2));
    }
    boolean drained = queues.drain(until);
    if (plan.hosts() > 1) {
      clock.sleepUntil(limit);
    }
    processes.stopServices();
    return drained;
  }

  /** Other machines read this one's nodes to judge, so they stay up even if judging fails here. */
  private Findings judge(List<Answer> answers, long drainedBy)
      throws IOException, InterruptedException {
    say("judging the history");
    phases.ended(Phases.JUDGING, false);
    try {
      Findings own =
          mode.judge(new Verdicts(workload, plan, folder, answers))
              .withCommitted(queues.committed());
      phases.ended(Phases.JUDGING, plan.generatorHosts().contains(site.host()));
      if (site.alone()) {
        return own;
      }
      say("waiting for the other machines' findings");
      var gathering =
          new Gathering(layout.gathering(), cluster.folder().credentials(Role.OPERATOR));
      BooleanSupplier inTime = () -> clock.micros() < drainedBy + RunClock.micros(site.linger());
      Findings kept =
          site.host() == 0
              ? gathering.collect(own, plan.hosts() - 1, inTime)
              : gathering.bring(own, inTime);
      phases.ended(Phases.GATHERING, true);
      return kept;
    } catch (IOException | RuntimeException | Error e) {
      if (plan.hosts() > 1) {
        say("staying up for the other machines, after " + e);
        clock.sleepUntil(drainedBy + RunClock.micros(site.linger()));
      }
      throw e;
    }
  }

  private void tick(double second) {
    if (second % SECONDS_BETWEEN_REPORTS == 0 && second < workload.duration()) {
      say(String.format(Locale.ROOT, "second %.0f of %.0f", second, workload.duration()));
    }
  }

  private void say(String text) {
    out.accept(String.format(Locale.ROOT, "[%5.1f s] %s", (clock.micros() - began) / 1e6, text));
  }
}
