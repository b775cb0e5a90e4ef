package dev.pmesh.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.health.DiskProbe;
import dev.pmesh.stores.health.Health;
import dev.pmesh.stores.health.HostProbe;
import dev.pmesh.stores.health.LinkProbe;
import dev.pmesh.stores.health.Starvation;
import dev.pmesh.stores.kafka.StatusPort.Stage;
import dev.pmesh.stores.kafka.StatusPort.Status;
import dev.pmesh.stores.kafka.commit.GroupCommit;
import dev.pmesh.stores.witness.DiskWitness;
import dev.pmesh.stores.witness.Obedience;
import dev.pmesh.stores.witness.RootsOption;
import dev.pmesh.stores.witness.Verdict;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process of one Kafka node: {@code CLUSTER INDEX FOLDER CREDENTIALS ADDRESS...}. */
public final class BrokerMain {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerMain.class);

  /** By so long after it began to serve, a broker has caught up with its clients. */
  private static final int RUSH_SECONDS = 20;

  /** Open until the process ends, as a shutdown hook still writes the journal. */
  private static @Nullable FileChannel folderLock;

  private BrokerMain() {}

  public static void main(String[] args) {
    try {
      lock(Path.of(args[2]));
      run(
          new KafkaCluster(args[0], Arrays.stream(args).skip(4).map(BrokerAddress::parse).toList()),
          Integer.parseInt(args[1]),
          Path.of(args[2], "logs"),
          Credentials.load(Path.of(args[3])));
    } catch (Exception e) {
      LOG.error("The broker could not start", e);
      // A half-started broker has threads that would keep the process alive.
      System.exit(1);
    }
  }

  /** A start rewrites the journal, which would void that of a broker that still has the folder. */
  private static void lock(Path folder) throws IOException {
    folderLock =
        FileChannel.open(Files.createDirectories(folder).resolve("broker.lock"), CREATE, WRITE);
    if (folderLock.tryLock() == null) {
      throw new IOException("the broker of " + folder + " is running already");
    }
  }

  private static void run(KafkaCluster cluster, int index, Path logs, Credentials credentials)
      throws Exception {
    AtomicBoolean serving = new AtomicBoolean();
    String disk = "kafka/" + cluster.name() + "/" + cluster.brokers().get(index).client();
    DiskWitness witness =
        DiskWitness.of(disk, logs.resolve("count"), credentials, RootsOption.given());
    witness.relayTo(new Obedience(logs.resolveSibling("."), all -> {}));
    witness.start(serving::get);
    NewDisks disks = new NewDisks(cluster.brokers().size(), index, logs);
    disks.markIfNew();
    format(cluster, index, logs);
    Membership membership = new Membership(cluster.brokers().size(), logs);
    GroupCommit commit = GroupCommit.start(logs);
    RetentionClock retention = RetentionClock.start(logs, Time.SYSTEM);
    MarkerHook.install();
    DeadLinks.install();
    Withdrawal.install();
    OwnSession.install();
    UnlistedLeader.install();
    Health health = new Health(cluster.others(index).size(), Time.SYSTEM::hiResClockMs);
    Starvation starvation = new Starvation(Time.SYSTEM::hiResClockMs);
    StatusPort status =
        new StatusPort(cluster, index, credentials, logs, DiskAge.hold(logs), health, starvation);
    Heirs heirs = new Heirs(cluster.others(index), logs, status::introduce);
    Exit exit = new Exit(heirs);
    Runtime.getRuntime().addShutdownHook(new Thread(exit::stop, "broker-stop"));
    // While all its peers serve, it catches up whatever its disk is.
    await(
        "the roots",
        status,
        heirs,
        peers ->
            witness.verdict() != Verdict.PENDING
                || (witness.isUnanswered()
                    && QuorumGate.allServing(peers, cluster.brokers().size())));
    if (!heirs.confirm() && witness.verdict() == Verdict.WENT_BACK) {
      disks.markAsOld();
      witness.acknowledge();
    }
    status.listen();
    membership.await(status::sizes);
    KafkaConfig config =
        KafkaConfig.fromProps(BrokerConfig.of(cluster, index, logs, credentials), false);
    Status own = status.own(StatusPort.METADATA);
    QuorumGate gate = new QuorumGate(cluster.brokers().size(), index, own);
    Condition mayVote =
        peers ->
            disks.mayVote(own.end(), peers, status::hasNewDisk, status::hasCopiedDisk)
                && gate.mayVote(peers);

    Optional<Map<Integer, Status>> answers = await("its peers", status, heirs, mayVote);
    if (answers.isPresent()) {
      gate.election(answers.get()).write(logs.resolve(StatusPort.METADATA), cluster.ids());
    }
    status.reached(Stage.VOTING);
    KafkaNode node = KafkaNode.of(config, commit);
    Loading.holdMetrics();
    OwnSession.keep(node.broker());
    exit.startController(node);
    LocalController controller = new LocalController(node.controller());
    PeerWatch watch = PeerWatch.start(cluster, index, status, controller);
    Handback.start(controller);

    FirstBroker first = new FirstBroker(cluster, index, status, gate);
    try (LeaderRepair repair = new LeaderRepair(cluster, index, status, credentials)) {
      await(
          "other copies to lead its partitions",
          status,
          heirs,
          peers -> {
            Set<Integer> starting =
                Maps.filterValues(peers, peer -> peer.stage() != Stage.SERVING).keySet();
            controller.endSessions(Sets.union(starting, Set.of(index)), own.end().offset());
            return membership.lists(controller.image().cluster().brokers().keySet())
                && disks.mayServe(controller.image(), peers.keySet(), status::hasNewDisk)
                && (QuorumGate.anyServing(peers)
                    ? repair.round(peers)
                    : first.mayServe(controller.image(), peers));
          });
    }
    status.reached(Stage.VOTING);
    DiskAge.release(logs);
    disks.beginCatchUp(controller.image());
    serving.set(true);
    node.broker().startup();
    status.reached(Stage.SERVING);
    Routine.repeat(
        "retention-clock", 1000, () -> retention.learn(status::retentionTimes, Time.SYSTEM));
    CompletableFuture.delayedExecutor(RUSH_SECONDS, TimeUnit.SECONDS, StatusPort.CALLS)
        .execute(
            () -> {
              syncSnapshots();
              Loading.showMetrics();
            });
    if (cluster.brokers().size() > 1) {
      Fitness.watch(node, controller);
      DiskProbe.startAmongEquals(logs.resolveSibling("."), health);
      for (int peer : cluster.others(index)) {
        Routine.repeat("health-of-" + peer, 200, () -> status.checkOn(peer));
        BrokerAddress address = cluster.brokers().get(peer);
        new LinkProbe(health, peer, address.host(), address.statusPort()).start();
      }
      new HostProbe(starvation).start();
      SickLeave.watch(node, controller, watch, health, starvation);
    }
    disks.awaitCatchUp(controller::image, node.broker().lifecycleManager().brokerEpoch());
    exit.whole = true;
    node.broker().awaitShutdown();
  }

  /** A stop in good order, at any step of the start. */
  private static final class Exit {
    private final Heirs heirs;
    private @Nullable KafkaNode node;
    private boolean begun;
    private volatile boolean whole;

    Exit(Heirs heirs) {
      this.heirs = heirs;
    }

    /** A stop waits for this, as Kafka would take it for a fatal fault. */
    synchronized void startController(KafkaNode starting) throws IOException {
      if (begun) {
        throw new IOException("it is being stopped");
      }
      heirs.dropFarewell();
      node = starting;
      starting.controller().startup();
    }

    synchronized void stop() {
      begun = true;
      if (node != null) {
        syncSnapshots();
        node.stop();
      }
      try {
        if (whole || heirs.confirm()) {
          heirs.appoint();
        }
      } catch (IOException | InterruptedException e) {
        LOG.warn("Could not note the shutdown: {}", e.toString());
      }
    }
  }

  private static void syncSnapshots() {
    try {
      Loading.syncSnapshots();
    } catch (IOException e) {
      LOG.error("Stopping, as a sync has failed. Free or replace the disk.", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private interface Condition {
    boolean holds(Map<Integer, Status> peers) throws IOException, InterruptedException;
  }

  /** Returns the answers that met the condition, or none if this disk needs no check. */
  private static Optional<Map<Integer, Status>> await(
      String what, StatusPort status, Heirs heirs, Condition condition)
      throws IOException, InterruptedException {
    for (int round = 1; !heirs.confirm(); round++) {
      Map<Integer, Status> peers = status.askPeers(heirs::meet);
      if (condition.holds(peers)) {
        return Optional.of(peers);
      }
      if (round % 100 == 0) {
        LOG.warn("Not starting yet, because this disk may be old: the node waits for {}", what);
      }
      Thread.sleep(100);
    }
    return Optional.empty();
  }

  /**
   * The cluster's id follows from its name, so a node with an empty folder can find its way back.
   */
  private static void format(KafkaCluster cluster, int index, Path logs) throws Exception {
    UUID id = UUID.nameUUIDFromBytes(cluster.name().getBytes(UTF_8));
    new Formatter()
        .setPrintStream(System.err)
        .setNodeId(index)
        .setClusterId(
            new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits()).toString())
        .setControllerListenerName(BrokerConfig.CONTROLLER_LISTENER)
        .setMetadataLogDirectory(logs.toString())
        .addDirectory(logs.toString())
        .setIgnoreFormatted(true)
        .run();
  }
}
