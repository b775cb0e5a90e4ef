package dev.pmesh.cli.kafka;

import static dev.pmesh.kafka.admin.Calls.await;

import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker has been added, and not all others have been restarted with its address. */
class HalfAddedBrokerTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int ADDED = 2;

  /** Longer than the controllers wait for their leader. */
  private static final int FREEZE_MILLIS = 2000;

  private Credentials operator;
  private LocalKafka kafka;

  @BeforeEach
  void addOneToTwo(@TempDir Path dir) {
    Authority authority = Authority.open(dir.resolve("ca"));
    operator = authority.issue(new Identity(Role.OPERATOR, "ops"), dir.resolve("ops"));
    kafka = LocalKafka.start(dir, 2, store -> authority.issue(store, dir.resolve("store")));
    awaitServing(0, 2);
    kafka.add();
    awaitServing(ADDED, 3);
  }

  @AfterEach
  void stop() {
    kafka.close();
  }

  @Test
  void itStaysInServiceThoughNoPeerCallsIt() {
    try (Brokers brokers = connect(0)) {
      long before = patiently().until(() -> committed(brokers), end -> end > 0);
      patiently().until(() -> committed(brokers) > before + 20);
      brokers.awaitReady(3, PATIENCE);
    }
  }

  @Test
  void aBrokerThatLacksItsAddressServesWhileItLeadsTheControllers() {
    kafka.relaunch(0);
    awaitServing(0, 3);

    kafka.broker(1).pause();
    try (Brokers brokers = connect(ADDED)) {
      patiently()
          .until(
              () ->
                  await(brokers.admin().describeCluster().nodes()).stream()
                      .noneMatch(broker -> broker.id() == 1));
    }
    patiently().pollInterval(Duration.ofMillis(FREEZE_MILLIS)).until(this::leadsOrGetsAnElection);
    kafka.broker(1).resume();

    awaitServing(ADDED, 3);
  }

  private boolean leadsOrGetsAnElection() throws IOException, InterruptedException {
    Path election = kafka.folder(ADDED).resolve("logs/__cluster_metadata-0/quorum-state");
    if (Files.readString(election).contains("\"leaderId\":" + ADDED)) {
      return true;
    }
    kafka.broker(0).pause();
    Thread.sleep(FREEZE_MILLIS);
    kafka.broker(0).resume();
    return false;
  }

  private static long committed(Brokers brokers) {
    return await(brokers.admin().describeMetadataQuorum().quorumInfo()).highWatermark();
  }

  private void awaitServing(int asked, int count) {
    try (Brokers brokers = connect(asked)) {
      brokers.awaitReady(count, PATIENCE);
    }
  }

  private Brokers connect(int broker) {
    return Brokers.connect(operator, kafka.bootstrap().split(",", -1)[broker]);
  }

  private static ConditionFactory patiently() {
    return Awaitility.await().atMost(PATIENCE).ignoreExceptions();
  }
}
