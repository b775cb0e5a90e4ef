package dev.pmesh.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.kafka.KafkaCluster;
import dev.pmesh.stores.keeper.Shard;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One machine's share of a cluster, running as child processes of this JVM. */
public final class Cluster implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofMinutes(5);
  private static final Duration REBUILD_LIMIT = Duration.ofDays(1);

  private final Topology topology;
  private final ClusterFolder folder;
  private final Launches launches;
  private final List<Place> places;
  private final Map<Place, Child> children = new LinkedHashMap<>();
  private BiFunction<Place, Launch, Launch> decorator = (place, launch) -> launch;
  private Consumer<PostgresNode> tuning = database -> {};
  private boolean recording;

  /**
   * Prepares the folder, and starts nothing yet. A cluster of one machine makes its own authority.
   * For several, first copy one into each folder with {@link ClusterFolder#copyAuthority}.
   *
   * @param host this machine's place in the topology's hosts
   */
  public Cluster(Topology topology, int host, ClusterFolder folder) {
    List<String> hosts = topology.shape().hosts();
    if (host < 0 || host >= hosts.size()) {
      throw new IllegalArgumentException("host " + host + " is not in 0.." + (hosts.size() - 1));
    }
    this.topology = topology;
    this.folder = folder;
    this.launches = new Launches(topology, folder);
    this.places = topology.nodes().stream().filter(n -> n.host().equals(hosts.get(host))).toList();
    folder.prepare(topology);
  }

  /** Changes each node's command line before it starts. */
  public void decorate(BiFunction<Place, Launch, Launch> decorator) {
    this.decorator = decorator;
  }

  /** Changes each database's settings before it starts. */
  public void tuneDatabases(Consumer<PostgresNode> tuning) {
    this.tuning = tuning;
  }

  /**
   * A node would else pass for started, since something listens for it. A database's port may be
   * held by its own server, which has outlived its keeper.
   */
  public void requireFreePorts() {
    for (Place place : places) {
      for (int port : place.kind() == Kind.DATABASE ? List.<Integer>of() : place.ports()) {
        if (Ports.listening(place.host(), port)) {
          throw new IllegalStateException(
              "%s needs %s:%d, where another program listens"
                  .formatted(place.name(), place.host(), port));
        }
      }
    }
  }

  /** Starts this machine's nodes, on the data that they have. Call {@link #awaitReady} next. */
  public void start() {
    new LostData(topology, folder, launches::database).requireNone(places);
    // JVMs first, so that they warm up while the databases are made.
    for (Place place : places) {
      switch (place.kind()) {
        case CONTROL -> spawn(place, launches.control(place), launches.firstUse(place));
        case BROKER -> spawn(place, launches.broker(place));
        case DATABASE -> {}
      }
    }
    // One without data copies another's.
    places(Kind.DATABASE).stream()
        .sorted(Comparator.comparing(place -> !launches.database(place).hasData()))
        .forEach(this::startDatabase);
  }

  /**
   * Waits until this machine's nodes listen, its databases have caught up, and each queue with a
   * broker here is whole.
   */
  public void awaitReady() {
    awaitReady(reason -> {});
  }

  /** As {@link #awaitReady()}, and tells of each broker that waits for an operator, and why. */
  public void awaitReady(Consumer<String> held) {
    Set<String> told = new HashSet<>();
    Runnable tell = () -> whyBrokersAreHeld().filter(told::add).forEach(held);
    if (folder.isUnfounded()) {
      founding(tell).tell();
    }
    for (Place place : places(Kind.DATABASE)) {
      topology.copies(place.group()).ifPresent(shard -> awaitServing(place, shard));
    }
    folder.noteDatabasesMade();
    children.keySet().forEach(place -> awaitListening(place, tell));
    Credentials operator = folder.credentials(Role.OPERATOR);
    for (int queue : places(Kind.BROKER).stream().map(Place::group).distinct().toList()) {
      try (Brokers brokers = Brokers.connect(operator, topology.queue(queue).bootstrap())) {
        brokers.awaitReady(topology.group(Kind.BROKER, queue).size(), START_LIMIT);
      }
    }
  }

  /**
   * Whether all roots have lost their data, and wait to be restored or told to found anew. The
   * stores then wait too, so ask this before {@link #awaitReady}.
   */
  public boolean rootsAreLost() {
    return !folder.isUnfounded() && founding(() -> {}).hasLostAll();
  }

  private void awaitListening(Place place, Runnable meanwhile) {
    child(place)
        .await(
            "listening",
            START_LIMIT,
            () -> {
              meanwhile.run();
              return up(place);
            });
  }

  private Founding founding(Runnable meanwhile) {
    List<Place> own = topology.roots().stream().filter(places::contains).toList();
    own.forEach(root -> awaitListening(root, meanwhile));
    return new Founding(folder, own);
  }

  private Stream<String> whyBrokersAreHeld() {
    return children.entrySet().stream()
        .filter(node -> node.getKey().kind() == Kind.BROKER)
        .flatMap(
            node ->
                node.getValue().says(KafkaCluster.HELD).stream()
                    .map(why -> node.getKey().name() + ": " + why));
  }

  public Topology topology() {
    return topology;
  }

  public ClusterFolder folder() {
    return folder;
  }

  /** The nodes of this machine. */
  public List<Place> places() {
    return places;
  }

  public List<Place> places(Kind kind) {
    return places.stream().filter(place -> place.kind() == kind).toList();
  }

  /** The process of a node of this machine. */
  public Child child(Place place) {
    return Objects.requireNonNull(children.get(place), () -> place.name() + " does not run here");
  }

  /** A database of this machine, for backups and restores. */
  public PostgresNode database(Place place) {
    PostgresNode database = launches.database(place);
    tuning.accept(database);
    return database;
  }

  /**
   * Notes each node as it starts, so that {@link Detached#stop} finds it whatever ends this JVM.
   */
  public void recordProcesses() {
    recording = true;
  }

  /** Lets the nodes outlive this JVM, until {@link Detached#stop}. */
  public void detach() {
    Detached.record(folder, children);
    children.values().forEach(Child::detach);
    children.clear();
  }

  /** Ends the nodes. All that they confirmed is on disk. Recorded ones stop in good order. */
  @Override
  public void close() {
    if (recording && !children.isEmpty()) {
      var unused = Detached.stop(folder);
    }
    children.values().parallelStream().forEach(Child::kill);
  }

  private void awaitServing(Place copy, Shard shard) {
    Credentials store = launches.database(copy).credentials();
    child(copy)
        .await(
            "its shard to choose a primary", START_LIMIT, () -> shard.primary(store).isPresent());
    child(copy).await("catching up", REBUILD_LIMIT, () -> shard.isServing(copy.name(), store));
  }

  private void startDatabase(Place place) {
    PostgresNode database = database(place);
    Optional<Shard> copies = topology.copies(place.group());
    if (copies.isPresent()) {
      spawn(place, copies.get().launch(database, topology.rootAddresses()));
      return;
    }
    if (folder.laterCopies(place.group()).isPresent()) {
      // Without its keeper, a copy could come up as a second primary. One that has none is retired.
      folder.keptAs(place).ifPresent(shard -> startKeeper(place, shard, database.credentials()));
      return;
    }
    if (!database.hasData()) {
      fill(place, database);
    }
    launches.passOnRevocations(database);
    database.awaitReady(spawn(place, database.launch()));
  }

  private void startKeeper(Place place, Shard shard, Credentials store) {
    spawn(
        place,
        shard.launch(
            shard.server(place.name(), folder.nodeDir(place), store), topology.rootAddresses()));
  }

  /** Gives data to a server that has no keeper. */
  private void fill(Place place, PostgresNode database) {
    List<Place> shard = topology.group(Kind.DATABASE, place.group());
    Place other = shard.get(shard.size() - 1 - shard.indexOf(place));
    boolean dataElsewhere = places.contains(other) && launches.database(other).hasData();
    if (folder.isNew() && place.equals(shard.get(0)) && !dataElsewhere) {
      database.create();
      return;
    }
    Ports.await(other.host(), other.ports().get(0), START_LIMIT);
    try {
      if (database.findsStandbyAt(other.address())) {
        throw LostData.onlyOnStandby(database, other.name());
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot copy " + other.name() + ": " + e.getMessage(), e);
    }
    database.cloneFrom(other.address());
  }

  @CanIgnoreReturnValue
  private Child spawn(Place place, Launch launch) {
    return spawn(place, launch, Map.of());
  }

  @CanIgnoreReturnValue
  private Child spawn(Place place, Launch launch, Map<String, String> environment) {
    Child child = Child.start(decorator.apply(place, launch), environment);
    children.put(place, child);
    if (recording) {
      Detached.record(folder, children);
    }
    return child;
  }

  /** Copies that were added later run elsewhere, and a keeper may have to wait for them. */
  private boolean up(Place place) {
    Optional<Shard> later =
        place.kind() == Kind.DATABASE ? folder.laterCopies(place.group()) : Optional.empty();
    return later.isPresent()
        ? later.get().copies().stream()
            .filter(copy -> copy.name().equals(place.name()))
            .allMatch(copy -> Ports.listening(copy.host(), copy.keeperPort()))
        : Ports.listening(place.host(), place.ports().get(0));
  }
}
