package dev.pmesh.promisecheck.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.agent.AgentJar;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.Place;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.promisecheck.client.Analyst;
import dev.pmesh.promisecheck.client.Programs;
import dev.pmesh.promisecheck.client.ServiceMain;
import dev.pmesh.promisecheck.client.SidecarMain;
import dev.pmesh.promisecheck.client.Site;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One machine's share of a run. Machines exchange nothing but the mesh's own traffic, and one that
 * lost power joins again with the same command.
 */
public final class Run {
  private static final Logger log = LoggerFactory.getLogger(Run.class);

  private interface Task {
    void run() throws Exception;
  }

  private final Machine machine;
  private final Options options;
  private final Layout layout;
  private final List<Victim> victims = new ArrayList<>();
  private final List<AuditDisk> auditDisks = new ArrayList<>();
  private final List<WallClock> clocks = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private volatile boolean upgraded;

  private Run(Machine machine) {
    this.machine = machine;
    options = machine.options;
    layout = machine.layout;
  }

  /** Runs to the end, and leaves no process behind. */
  public static void perform(Options options) throws IOException, InterruptedException {
    options.validate();
    try (Machine machine = new Machine(options)) {
      Run run = new Run(machine);
      try {
        run.startNodes();
        run.conduct();
      } finally {
        run.threads.shutdownNow();
        run.threads.awaitTermination(20, TimeUnit.SECONDS);
        run.victims.forEach(victim -> victim.child.kill());
        for (AuditDisk disk : run.auditDisks) {
          disk.unmount();
        }
      }
    }
  }

  private void startNodes() throws InterruptedException, IOException {
    if (options.alone() || !isAdmin()) {
      Cluster cluster = new Cluster(layout.topology, options.host, machine.folder);
      // Logs must outlive a node's disk.
      cluster.decorate(
          (place, ours) -> {
            Launch launch =
                options.stock && place.kind() == Place.Kind.BROKER
                    ? StockStores.broker(machine, place)
                    : ours;
            Launch logged =
                machine.upgrade.first(
                    place.name(),
                    new Launch(
                        launch.name(), launch.command(), options.logs().resolve(place.name())));
            return place.kind() == Place.Kind.CONTROL ? clocked(place.name(), logged) : logged;
          });
      for (Place place : cluster.places()) {
        if (options.faults == Options.Faults.FULL_DISKS
            && layout.wardens().contains(place.name())) {
          auditDisks.add(
              AuditDisk.mount(place.name(), machine.folder.nodeDir(place), machine.recorder));
        }
      }
      cluster.start();
      for (Place place : cluster.places()) {
        Victim.Disk disk =
            new Victim.Disk(
                machine.folder.nodeDir(place),
                place.kind() == Place.Kind.BROKER
                    ? machine::brokersInSync
                    : () -> machine.controlCanLoseDisk(place.name()));
        boolean swaps = options.faults == Options.Faults.ALL;
        victims.add(
            new Victim(
                place.name(), place.address(), cluster.child(place), swaps ? disk : null, machine));
      }
    }
    List<Database> databases = new ArrayList<>();
    for (String name : Layout.DATABASES.stream().filter(layout::isHere).toList()) {
      databases.add(Database.start(machine, name));
    }
    victims.addAll(databases);
    if (!options.upgrades() && !options.stock) {
      databases.forEach(Database::awaitServing);
    }
  }

  private Launch clocked(String name, Launch launch) {
    if (options.faults != Options.Faults.CLOCKS) {
      return launch;
    }
    WallClock clock = new WallClock(name, machine);
    clocks.add(clock);
    return clock.install(launch);
  }

  private boolean isAdmin() {
    return options.host == options.hosts.size() - 1;
  }

  private void conduct() throws IOException, InterruptedException {
    try (Admin admin = new Admin(machine)) {
      if (isAdmin()) {
        admin.change(0);
        prepareStores();
      }
      long start =
          options.start == 0 ? Event.now() + 12 * Event.SECOND : options.start * Event.SECOND;
      long faultsEnd = start + options.seconds * Event.SECOND;
      long loadEnds = faultsEnd + options.recovery * Event.SECOND;
      long settled = loadEnds + options.settle * Event.SECOND;
      Chores.sleepUntil(start - 12 * Event.SECOND);
      List<Timeline.Step> timeline = Timeline.draw(options, layout);
      startServices(
          loadEnds,
          options.faults == Options.Faults.ALL ? faultsEnd : 0,
          Timeline.times(timeline, Action.STARVE, start));
      log.info("Faults begin in {} s", (start - Event.now()) / Event.SECOND);
      clocks.forEach(clock -> spawn("clock", () -> clock.live(timeline, start)));
      victims.forEach(victim -> spawn(victim.name, () -> victim.live(timeline, start)));
      auditDisks.forEach(disk -> spawn("audit disk", () -> disk.live(timeline, start)));
      spawn("renewals", () -> new Renewals(machine).keepRenewing(start, loadEnds));
      if (!isAdmin()) {
        // Long enough for the admin's machine to read the audit.
        Chores.sleepUntil(settled + 120 * Event.SECOND);
        return;
      }
      Chores.sleepUntil(start);
      operate(timeline, start, loadEnds);
      Analyst analyst =
          new Analyst(
              layout.address(Rules.ENGINE),
              machine.folder.credentials(new Identity(Role.PLAIN, Rules.ANALYST)),
              machine.recorder);
      spawn("analyst", () -> analyst.keepAsking(options.seed, loadEnds, () -> upgraded));
      if (options.faults == Options.Faults.UPKEEP) {
        spawn("upkeep", () -> new Upkeep(machine).perform(start, loadEnds));
      }
      for (int group = 0; options.consent && group < Choosers.GROUPS; group++) {
        Choosers members = new Choosers(machine, group);
        spawn("members", () -> members.keepChoosing(loadEnds));
      }
      if (options.faults.overlap()) {
        admin.banAllBehindFrozenWardens(start);
      }
      for (long backup : Timeline.times(timeline, Action.BACK_UP_ROOTS, start)) {
        new RootRestore(machine, admin).attend(backup);
      }
      admin.keepChanging(loadEnds);
      Chores.sleepUntil(settled);
      long copying = Event.now();
      Chores.insist("see every root admitted again", machine::rootsAreAdmitted);
      Chores.insist("copy the audit", new Auditor(machine)::copy);
      Chores.insist("copy the history", new Auditor(machine)::copyHistory);
      Chores.insist("copy the sums", new Auditor(machine)::copySums);
      machine.recorder.add(
          new Event(
              Kind.FINISHED,
              options.sidecars ? Hop.SIDECAR : Hop.NONE,
              options.stock ? Event.ON_STOCK_STORES : "run",
              copying,
              0,
              0,
              start,
              loadEnds,
              options.faults.name()));
    }
  }

  /** Starts the operator's chores and the strangers. */
  private void operate(List<Timeline.Step> timeline, long start, long loadEnds) {
    Strangers strangers = new Strangers(machine);
    spawn("strangers", () -> strangers.keepTrying(loadEnds));
    spawn(
        "operator",
        () -> {
          if (options.upgrades()) {
            machine.upgrade.migrate(start);
          }
          if (options.faults.ofStores()) {
            return;
          }
          new Doubts(
                  Postgres.dataSource(machine.databases(), machine.operator),
                  machine.control,
                  Timeline.times(timeline, Action.ROLL_BACK, start))
              .keepSettling(loadEnds);
        });
    spawn(
        "upgrade",
        () -> {
          if (options.upgrades()) {
            // Until then, the third copy has no server.
            machine.recorder.add(
                new Event(
                    Kind.BACK,
                    Hop.NONE,
                    Layout.DATABASES.get(2),
                    0,
                    0,
                    0,
                    start,
                    machine.upgrade.time(Upgrade.KEEPERS, start),
                    ""));
            machine.upgrade.awaitMoves(start);
          }
          upgraded = true;
          strangers.addStockClients();
        });
  }

  private void prepareStores() throws IOException, InterruptedException {
    if (options.upgrades()) {
      machine.upgrade.prepareStores();
    } else {
      Stores.prepare(machine.operator, layout.topology.queue(0).bootstrap(), machine.databases());
    }
  }

  private void startServices(long loadEnds, long crashesEnd, List<Long> surges) throws IOException {
    Site site =
        new Site(
            layout.topology.controlAddresses(),
            layout.topology.queue(0).bootstrap(),
            machine.databases(),
            layout.addresses(),
            options.rate,
            options.seed,
            loadEnds,
            crashesEnd,
            surges);
    List<String> names = new ArrayList<>(Layout.CLIENTS.stream().filter(layout::isHere).toList());
    if (options.sidecars) {
      names.addAll(Rules.SIDECARS);
      Programs programs = new Programs(site, machine.recorder);
      spawn(Rules.MODEL, programs::model);
      spawn(Rules.TRAINER, programs::trainer);
    }
    for (String name : names) {
      Class<?> main = Rules.SIDECARS.contains(name) ? SidecarMain.class : ServiceMain.class;
      List<String> arguments =
          List.of(
              new ObjectMapper().writeValueAsString(site),
              machine.folder.credentials(new Identity(Role.SERVICE, name)).dir().toString(),
              options.records().toString());
      // These start often, so they do without the slow compiler.
      List<String> flags = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", AgentJar.option()));
      if (options.faults == Options.Faults.CLOCKS) {
        flags.add(WallClock.steadyRecords());
      }
      if (options.stock) {
        Path adapter = machine.folder.credentials(new Identity(Role.SERVICE, ".kafka")).dir();
        flags.add("-D" + Site.STOCK + "=" + adapter);
      }
      flags.add("-D" + Offer.PROPERTY + "=" + options.consent);
      Launch launch =
          Jvm.launch(name, options.logs().resolve(name), 384, flags, main.getName(), arguments);
      launch = machine.upgrade.first(name, launch);
      victims.add(
          new Victim(
              name, layout.address(name), Child.start(clocked(name, launch)), null, machine));
      if (name.equals(Rules.RELAY)) {
        watchSinks(launch.log());
      }
    }
  }

  private void watchSinks(Path console) {
    watch(Hop.FILE, Rules.LOG, options.records().resolve(ServiceMain.SINK_FILE));
    watch(Hop.LOGGER, Rules.LOG, options.records().resolve(ServiceMain.LOG_FILE));
    watch(Hop.EXPORT, Rules.FILES, options.records().resolve(ServiceMain.EXPORT_FILE));
    if (options.consent) {
      watch(Hop.OFFER, Offer.SINK, options.records().resolve(Offer.FILE));
    }
    watch(Hop.CONSOLE, Rules.CONSOLE, console);
  }

  private void watch(Hop hop, String destination, Path file) {
    spawn(hop + " watcher", () -> new SinkWatcher(hop, destination, machine.recorder).watch(file));
  }

  private void spawn(String name, Task task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (Exception e) {
            if (!threads.isShutdown()) {
              log.error("The check's own {} failed", name, e);
              machine.recorder.note(Kind.DIED, "check", Event.now(), name + ": " + e);
            }
          }
        });
  }
}
