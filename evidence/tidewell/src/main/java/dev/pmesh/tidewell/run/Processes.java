package dev.pmesh.tidewell.run;

import dev.pmesh.agent.AgentJar;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.Place;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.tidewell.fault.Node;
import dev.pmesh.tidewell.fault.Rig;
import dev.pmesh.tidewell.load.GeneratorMain;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.plan.Side;
import dev.pmesh.tidewell.plan.Spot;
import dev.pmesh.tidewell.service.EngineMain;
import dev.pmesh.tidewell.service.ServiceMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Starts and stops this machine's processes. */
final class Processes {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final Duration START_LIMIT = Duration.ofMinutes(5);
  private static final int HEAP_MB = 512;

  /** Beyond this many instances, a machine's memory matters more than their speed. */
  private static final int CROWDED = 64;

  private static final int AMPLE_CORES = 8;

  private final RunFolder folder;
  private final Layout layout;
  private final Cluster cluster;
  private final Rig rig;
  private final Map<String, Node> nodes = new LinkedHashMap<>();

  Processes(RunFolder folder, Layout layout, Cluster cluster, Rig rig) {
    this.folder = folder;
    this.layout = layout;
    this.cluster = cluster;
    this.rig = rig;
  }

  /** The kinds of process that run here. An engine's node counts as a service. */
  String role() {
    String kinds =
        local().stream()
            .map(spot -> spot.kind() == Spot.Kind.ENGINES ? Spot.Kind.SERVICES : spot.kind())
            .distinct()
            .sorted()
            .map(kind -> kind.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining("+"));
    return kinds.isEmpty() ? "none" : kinds;
  }

  /** The processes that faults can hit, by name. */
  Map<String, Node> nodes() {
    return nodes;
  }

  void startCluster() throws IOException {
    Map<Place, Spot> spots = new LinkedHashMap<>();
    for (Spot spot : local()) {
      if (spot.place() != null) {
        spots.put(spot.place(), spot);
        rig.prepare(spot, cluster.folder().nodeDir(spot.place()));
      }
    }
    cluster.decorate(
        (place, launch) -> rig.fit(Objects.requireNonNull(spots.get(place)), tuned(launch)));
    // Each instance may hold a pool, and a pool for queries.
    int connections = Math.min(4000, 200 + 16 * layout.plan().instances().size());
    cluster.tuneDatabases(
        database ->
            database
                .set("max_connections", "" + Math.max(400, connections))
                // Searching join orders takes seconds at 130 tables, and finds none better.
                .set("join_collapse_limit", "1")
                .set("checkpoint_timeout", "30min"));
    cluster.start();
    cluster.awaitReady();
    spots.forEach((place, spot) -> add(spot, cluster.child(place)));
  }

  /** Starts the engine's nodes and the instances, a few more at a time than there are cores. */
  void startServices() throws IOException {
    List<Spot> all = layout.spots().stream().filter(spot -> spot.place() == null).toList();
    List<Spot> here = local().stream().filter(spot -> spot.place() == null).toList();
    int engines = layout.plan().engines().size();
    List<Child> started = new ArrayList<>();
    for (Spot spot : here) {
      if (started.size() >= 2 * CORES) {
        awaitReady(started.get(started.size() - 2 * CORES));
      }
      rig.prepare(spot, folder.process(spot.name()));
      // The layout lists the engine's nodes first, and then the instances, each in the plan's
      // order.
      boolean engine = spot.kind() == Spot.Kind.ENGINES;
      int number = all.indexOf(spot) - (engine ? 0 : engines);
      Path credentials =
          credentials(
              Role.SERVICE, engine ? PolicyText.ENGINE : spot.service(), layout.hostName(spot));
      List<String> args = List.of("" + folder.dir(), "" + number, "" + credentials);
      Launch launch =
          jvm(
              spot.name(),
              engine ? EngineMain.class : ServiceMain.class,
              here.size() > CROWDED,
              args);
      started.add(add(spot, Child.start(rig.fit(spot, launch.through(layout.declaring(spot))))));
    }
    started.forEach(this::awaitReady);
  }

  Child startGenerator() {
    List<String> args =
        List.of("" + folder.dir(), "" + credentials(Role.PLAIN, PolicyText.MEMBERS));
    Child generator = Child.start(jvm(GeneratorMain.NAME, GeneratorMain.class, false, args));
    awaitReady(generator);
    return generator;
  }

  /** Waits for those that faults restarted, and names the ones that are dead though none is on. */
  List<String> casualties() {
    List<String> dead = new ArrayList<>();
    for (Node node : nodes.values()) {
      try {
        node.awaitListening();
      } catch (IllegalStateException e) {
        dead.add(String.valueOf(e.getMessage()));
      }
    }
    return dead;
  }

  /** While the audit still runs, so that it gets each enforcer's last counts. */
  void stopServices() {
    stop(Spot.Kind.SERVICES);
    stop(Spot.Kind.ENGINES);
  }

  private void stop(Spot.Kind kind) {
    nodes.values().stream()
        .filter(node -> node.spot().kind() == kind)
        .map(
            node ->
                CompletableFuture.runAsync(node.child()::stop, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  Map<String, List<Child>> byKind(Child generator) {
    Map<String, List<Child>> kinds = new HashMap<>(Map.of("generators", List.of(generator)));
    for (Node node : nodes.values()) {
      String kind = node.spot().kind().name().toLowerCase(Locale.ROOT);
      kinds.computeIfAbsent(kind, unused -> new ArrayList<>()).add(node.child());
    }
    return kinds;
  }

  private Launch jvm(String name, Class<?> main, boolean crowded, List<String> args) {
    List<String> options =
        new ArrayList<>(
            crowded
                ? List.of(
                    "-Xms24m", "-Xmn12m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1")
                : List.of("-Xms256m", "-Xmn64m"));
    if (main == ServiceMain.class) {
      options.add(Pauses.OPTION);
      if (!crowded && layout.plan().hosts() > 1) {
        // Each collection copies all requests under way, and over a network those are many.
        options.addAll(List.of("-Xms448m", "-Xmn192m", "-Xmx" + (HEAP_MB + 128) + "m"));
      }
    }
    if (main == GeneratorMain.class) {
      // In an overload it makes ten times the garbage that any service does.
      options.addAll(List.of("-Xms" + HEAP_MB + "m", "-Xmn256m"));
    }
    // The agent weaves its barriers even with no enforcer, which would slow the other sides.
    if (layout.plan().options().side() == Side.GUARDED && main != GeneratorMain.class) {
      options.add(AgentJar.option());
    }
    return tuned(Jvm.launch(name, folder.process(name), HEAP_MB, options, main.getName(), args));
  }

  private Launch tuned(Launch launch) {
    return JvmTuning.apply(launch, CORES >= AMPLE_CORES && local().size() <= CROWDED);
  }

  private void awaitReady(Child child) {
    child.await(
        "getting ready", START_LIMIT, () -> Files.exists(folder.readyFile(child.launch().name())));
  }

  private Path credentials(Role role, String name, String... hosts) {
    return cluster.folder().credentials(new Identity(role, name), hosts).dir();
  }

  private Child add(Spot spot, Child child) {
    nodes.put(spot.name(), new Node(spot, layout.hostName(spot), child));
    return child;
  }

  private List<Spot> local() {
    return layout.spots().stream().filter(spot -> spot.host() == layout.plan().host()).toList();
  }
}
