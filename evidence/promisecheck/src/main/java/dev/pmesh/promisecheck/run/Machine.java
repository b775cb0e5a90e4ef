package dev.pmesh.promisecheck.run;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.Search;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.RootReport;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** What the parts of a run share on one machine: its layout, record and operator's clients. */
final class Machine implements AutoCloseable {
  final Options options;
  final Layout layout;
  final ClusterFolder folder;
  final Recorder recorder;
  final Credentials operator;
  final AdminClient control;
  final AuditReader audit;
  final Upgrade upgrade = new Upgrade(this);
  final AddedBroker added = new AddedBroker(this);
  private final Set<String> unadmitted = ConcurrentHashMap.newKeySet();

  Machine(Options options) throws IOException {
    this.options = options;
    layout = new Layout(options);
    Files.createDirectories(options.logs());
    folder = new ClusterFolder(Files.createDirectories(options.disks().resolve("cluster")));
    if (options.authority == null) {
      Authority.open(folder.authorityDir());
    } else if (!Authority.existsIn(folder.authorityDir())) {
      folder.adoptAuthority(options.authority);
    }
    recorder = new Recorder(options.records(), "machine" + options.host);
    operator = folder.credentials(Role.OPERATOR);
    control =
        new AdminClient(
            folder.credentials(Role.ADMIN),
            layout.topology.controlAddresses(),
            Duration.ofSeconds(20));
    audit = new AuditReader(folder.credentials(Role.AUDITOR), control::cells);
  }

  List<String> databases() {
    return Layout.DATABASES.stream().map(layout::address).toList();
  }

  Brokers brokers() {
    return Brokers.connect(operator, layout.topology.queue(0).bootstrap());
  }

  /** Whether the product itself says that a control node's peers have all that it has. */
  boolean controlCanLoseDisk(String name) {
    if (layout.roots().contains(name)) {
      // The timeline pauses a root on purpose before some of these, so the others are not asked.
      long others = unadmitted.stream().filter(other -> !other.equals(name)).count();
      return others + 1 <= (layout.roots().size() - 1) / 2;
    }
    return control.status().getNodesList().stream().filter(NodeStatus::hasAsWarden).count()
            == layout.wardens().size()
        && audit.page(Search.ALL.pageSize(1)).completeness().complete();
  }

  /** A root whose disk was emptied or put back has every commit again once it is a member. */
  void noteLostDisk(String name, String address) {
    if (layout.roots().contains(name) && unadmitted.add(name)) {
      Thread watcher = new Thread(() -> awaitAdmission(name, address), "admission-" + name);
      watcher.setDaemon(true);
      watcher.start();
    }
  }

  boolean rootsAreAdmitted() {
    return unadmitted.isEmpty();
  }

  private void awaitAdmission(String name, String address) {
    try (AdminClient root = new AdminClient(folder.credentials(Role.ADMIN), List.of(address))) {
      Chores.insist(
          "see " + name + " admitted",
          () -> root.describe().getRoot().getPhase() == RootReport.Phase.MEMBER);
      unadmitted.remove(name);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether every partition has all three copies in sync. */
  boolean brokersInSync() throws InterruptedException, ExecutionException, TimeoutException {
    try (Brokers brokers = brokers()) {
      return brokers
          .admin()
          .describeTopics(
              List.of(
                  Rules.TOPIC,
                  Rules.ORDERS,
                  Rules.DIGESTS,
                  Rules.CHANGELOG,
                  "__consumer_offsets",
                  "__transaction_state"))
          .allTopicNames()
          .get(3, TimeUnit.SECONDS)
          .values()
          .stream()
          .flatMap(topic -> topic.partitions().stream())
          .allMatch(partition -> partition.isr().size() == 3);
    }
  }

  @Override
  public void close() throws IOException {
    added.kill();
    audit.close();
    control.close();
    recorder.close();
  }
}
