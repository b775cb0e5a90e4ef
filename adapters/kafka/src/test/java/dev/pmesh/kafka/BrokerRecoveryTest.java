package dev.pmesh.kafka;

import static dev.pmesh.kafka.admin.Calls.await;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.local.Ports;
import dev.pmesh.local.kafka.LocalKafka;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real brokers, of which one returns with less than it had. */
class BrokerRecoveryTest {
  private static final Duration LONG = Duration.ofMinutes(3);
  private static final int PARTITIONS = 6;
  private static final String FIVE_NODES = "five-nodes";

  // The brokers' logs are the only evidence of why one did not start.
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final Set<String> topics = new HashSet<>();
  private final List<String> acknowledged = new ArrayList<>();
  private LocalKafka kafka;
  private Credentials operator;

  @BeforeEach
  void start(TestInfo test) {
    int nodes = test.getTags().contains(FIVE_NODES) ? 5 : 3;
    Authority authority = Authority.open(dir.resolve("ca"));
    operator = authority.issue(new Identity(Role.OPERATOR, "test"), dir.resolve("operator"));
    kafka = LocalKafka.start(dir, nodes, store -> authority.issue(store, dir.resolve("store")));
    awaitBrokers(nodes);
  }

  @AfterEach
  void stop() {
    kafka.close();
  }

  @Test
  void anOldDiskDoesNotVoteWhileTheOnlyFullCopyIsAway() throws Exception {
    write("early");
    kafka.broker(2).kill();
    kafka.broker(1).pause();
    copy(kafka.folder(1), dir.resolve("backup"));
    kafka.broker(1).resume();
    awaitBrokers(2);
    write("early");

    kafka.broker(0).kill();
    kafka.broker(1).kill();
    wipe(1);
    copy(dir.resolve("backup"), kafka.folder(1));
    kafka.broker(1).start();
    kafka.broker(2).start();
    Awaitility.await().atMost(LONG).until(() -> kafka.broker(1).logTail().contains("Not starting"));
    assertNoneListens();

    kafka.broker(0).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void anOldDiskThatForgotItLedComesBack() throws Exception {
    write("led");
    kafka.broker(2).kill();
    awaitBrokers(2);
    write("led");
    long epoch = quorum().leaderEpoch();
    for (int node : List.of(0, 1)) {
      kafka.broker(node).pause();
      copy(kafka.folder(node), dir.resolve("backup-" + node));
    }
    // A leader that has heard from nobody for this long resigns, unless a late fetch is in its
    // queue.
    Awaitility.await()
        .atMost(LONG)
        .until(
            () -> {
              List.of(0, 1).forEach(node -> kafka.broker(node).pause());
              Thread.sleep(2000);
              List.of(0, 1).forEach(node -> kafka.broker(node).resume());
              return quorum().leaderEpoch() > epoch;
            });
    write("led");
    int leader = quorum().leaderId();

    kafka.broker(1 - leader).kill();
    kafka.broker(leader).kill();
    wipe(leader);
    copy(dir.resolve("backup-" + leader), kafka.folder(leader));
    kafka.broker(leader).start();
    kafka.broker(2).start();
    Awaitility.await()
        .atMost(LONG)
        .until(() -> kafka.broker(leader).logTail().contains("Not starting"));
    kafka.broker(1 - leader).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void afterTwoLostDisksNoBrokerServesUntilOneIsFoundAgain() throws Exception {
    write("pair");
    awaitInSync();
    kafka.broker(2).kill();
    write("pair");
    write("unknown-to-the-third");
    List.of(0, 1).forEach(node -> kafka.broker(node).kill());
    takeOut(1, dir.resolve("found"));
    wipe(0);
    wipe(1);
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    for (int node : List.of(0, 1, 2)) {
      Awaitility.await().atMost(LONG).until(() -> saysLost(node, "[0, 1]"));
    }
    assertNoneListens();

    kafka.broker(1).kill();
    putBack(dir.resolve("found"), 1);
    kafka.broker(1).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void twoBackupsDoNotServeWithoutTheirDisksButAWholeCopiedClusterDoes() throws Exception {
    write("pair");
    awaitInSync();
    kafka.broker(2).kill();
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).pause());
    for (int node : List.of(0, 1)) {
      copy(kafka.folder(node), dir.resolve("backup-" + node));
    }
    List.of(0, 1).forEach(node -> kafka.broker(node).resume());
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).kill());
    for (int node : List.of(0, 1)) {
      takeOut(node, dir.resolve("found-" + node));
      copy(dir.resolve("backup-" + node), kafka.folder(node));
    }
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    for (int node : List.of(0, 1, 2)) {
      Awaitility.await().atMost(LONG).until(() -> saysLost(node, "[0, 1]"));
    }
    assertNoneListens();

    IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
    takeOut(2, dir.resolve("found-2"));
    for (int node = 0; node < 3; node++) {
      wipe(node);
      copy(dir.resolve("found-" + node), kafka.folder(node));
    }
    startAll();
    assertNothingLost();
  }

  @Test
  void twoDisksThatAreRolledBackInPlaceServeWithoutTheirLastRecords() throws Exception {
    write("pair");
    awaitInSync();
    kafka.broker(2).kill();
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).pause());
    for (int node : List.of(0, 1)) {
      copy(kafka.folder(node), dir.resolve("snapshot-" + node));
    }
    List.of(0, 1).forEach(node -> kafka.broker(node).resume());
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).kill());
    for (int node : List.of(0, 1)) {
      rollBack(node, dir.resolve("snapshot-" + node));
    }
    startAll();

    StringDeserializer text = new StringDeserializer();
    try (var reader =
        new KafkaConsumer<>(KafkaSettings.reader(operator, kafka.bootstrap()), text, text)) {
      long kept =
          reader.endOffsets(partitions().toList(), LONG).values().stream().reduce(0L, Long::sum);
      ExpectedFailure.of("K5", () -> assertThat(kept).isEqualTo(acknowledged.size()));
    }
  }

  /** Unlike a copy, a snapshot keeps the inode by which a node knows its folder. */
  private void rollBack(int node, Path snapshot) throws IOException {
    try (var marks = Files.newDirectoryStream(kafka.folder(node).resolve("logs"), "inode-*")) {
      for (Path mark : marks) {
        Path same = snapshot.resolve("logs").resolve(mark.getFileName());
        Files.move(mark, same, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    putBack(snapshot, node);
  }

  /** As with a disk that is unmounted, its files remain the same ones. */
  private void takeOut(int node, Path shelf) throws IOException {
    Files.move(kafka.folder(node), shelf);
    Files.createDirectory(kafka.folder(node));
  }

  private void putBack(Path shelf, int node) throws IOException {
    wipe(node);
    Files.move(shelf, kafka.folder(node), StandardCopyOption.REPLACE_EXISTING);
  }

  private boolean saysLost(int node, String nodes) throws IOException {
    return Files.readString(kafka.broker(node).launch().log())
        .contains("nodes " + nodes + " have lost their disks");
  }

  @Test
  void anEmptyDiskDoesNotLeadAfterAllHaveCrashed() throws Exception {
    write("first");
    long beforeItServed = 0;
    // Each node in turn, because Kafka's choice of the last leader depends on the nodes' order.
    for (int wiped = 0; wiped < 3; wiped++) {
      create("unused-" + wiped);
      beforeItServed = wiped == 1 ? quorum().highWatermark() : beforeItServed;
      IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
      if (wiped == 0) {
        // As after a power cut, only the journals have the records.
        emptySegments(1, "first");
        emptySegments(2, "first");
      }
      if (wiped == 2) {
        // As if it had been killed the moment that it was in sync, with its mark still there.
        Files.writeString(mark(1), "" + beforeItServed);
      }
      wipe(wiped);
      IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
      awaitBrokers(3);
      assertNothingLost();
      write("first");
      write("unused-" + wiped);
      awaitInSync();
    }
  }

  @Test
  void aSecondStartOfARunningBrokerLeavesItsJournalWhole() throws Exception {
    create("twice");
    List<Path> said = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      said.add(dir.resolve("second-" + node + ".log"));
      ProcessBuilder second = new ProcessBuilder(kafka.broker(node).launch().command());
      second.redirectErrorStream(true).redirectOutput(said.get(node).toFile());
      assertThat(second.start().waitFor()).isEqualTo(1);
    }
    write("twice");

    IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
    for (int node = 0; node < 3; node++) {
      emptySegments(node, "twice"); // As after a power cut.
    }
    startAll();

    assertNothingLost();
    assertThat(said).allSatisfy(log -> assertThat(log).content().contains("is running already"));
  }

  @Test
  @Tag(FIVE_NODES)
  void aLargerClusterComesBackWholeWithAnEmptyDisk() throws Exception {
    write("wide");
    IntStream.range(0, 5).forEach(i -> kafka.broker(i).kill());
    wipe(4);
    IntStream.range(0, 5).forEach(i -> kafka.broker(i).start());
    awaitBrokers(5);
    assertNothingLost();

    // Two more disks are a minority, and yet all that a partition had in sync.
    Awaitility.await().atMost(LONG).until(() -> !Files.exists(mark(4)));
    TopicPartition pair = new TopicPartition("pair", 0);
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      var homes = new NewTopic(pair.topic(), Map.of(0, List.of(3, 4, 2)));
      await(brokers.admin().createTopics(List.of(homes)).all());
      store(pair, "on three disks");
      kafka.broker(2).kill();
      store(pair, "on two disks");
    }
    for (int node : List.of(3, 4)) {
      kafka.broker(node).kill();
    }
    wipe(3);
    wipe(4);
    List.of(2, 3, 4).forEach(node -> kafka.broker(node).start());
    Awaitility.await().atMost(LONG).until(() -> saysLost(3, "[3, 4]") || saysLost(4, "[3, 4]"));

    Files.deleteIfExists(mark(3));
    Files.deleteIfExists(mark(4));
    awaitBrokers(5);
    store(pair, "after the loss was accepted");
  }

  private void store(TopicPartition partition, String value) {
    StringSerializer text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(KafkaSettings.producer(operator, kafka.bootstrap()), text, text)) {
      await(
          producer.send(
              new ProducerRecord<>(partition.topic(), partition.partition(), "key", value)));
    }
  }

  @Test
  void aDiskWithNewMetadataAndOldRecordsDoesNotLead() throws Exception {
    write("tail");
    backUpTail();
    awaitInSync();
    write("tail");

    crashWithOldTail();
    startAll();
    assertNothingLost();
  }

  @Test
  void aDiskWithMoreOfAnEarlierTopicOfTheSameNameDoesNotLead() throws Exception {
    write("tail");
    write("tail");
    backUpTail();
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      await(brokers.admin().deleteTopics(topics).all());
    }
    topics.clear();
    acknowledged.clear();
    awaitBrokers(3);
    write("tail");
    awaitInSync();

    crashWithOldTail();
    startAll();
    assertNothingLost();
  }

  @Test
  void whenEveryNodeIsBehindTheFirstToServeCopiesWhatItLacks() throws Exception {
    // One replica each makes every node a last leader. The fuller copies are planted by hand.
    Map<Integer, List<Integer>> homes =
        IntStream.range(0, PARTITIONS).boxed().collect(toMap(p -> p, p -> List.of(p % 3)));
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      await(brokers.admin().createTopics(List.of(new NewTopic("ring", homes))).all());
    }
    topics.add("ring");
    write("ring");
    for (int p = 0; p < PARTITIONS; p++) {
      copy(kafka.folder(p % 3).resolve("logs/ring-" + p), dir.resolve("backup/ring-" + p));
    }
    int early = acknowledged.size();
    write("ring");
    // What nodes 0 and 1 will lack counts as never acknowledged. Node 2 has the bad disk.
    List<String> late = acknowledged.subList(early, acknowledged.size());
    late.retainAll(
        IntStream.range(0, late.size()).filter(i -> i % 3 == 2).mapToObj(late::get).toList());

    for (int node = 0; node < 3; node++) {
      kafka.broker(node).kill();
      loseJournal(node);
    }
    for (int p = 0; p < PARTITIONS; p++) {
      Path partition = kafka.folder(p % 3).resolve("logs/ring-" + p);
      Files.move(partition, kafka.folder((p + 1) % 3).resolve("logs/ring-" + p));
      copy(dir.resolve("backup/ring-" + p), partition);
    }
    byte[] newestAge = HexFormat.of().parseHex("7fffffff0000000000000000");
    Files.write(kafka.folder(2).resolve("logs/unchecked.v1"), newestAge);
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void writesGoOnWhileOneNodeAtATimeIsStoppedKilledOrWiped() throws Exception {
    write("rolling");
    for (int node = 0; node < 3; node++) {
      if (node == 0) {
        kafka.broker(node).stop();
      } else {
        kafka.broker(node).kill();
      }
      write("rolling");
      if (node == 2) {
        wipe(node);
      }
      kafka.broker(node).start();
      awaitBrokers(3);
      awaitInSync();
    }
    kafka.broker(0).kill();
    assertNothingLost();
  }

  @Test
  void anOldDiskDoesNotLeadAPartitionWhoseRecordsHaveExpired() throws Exception {
    write("tail");
    backUpTail();
    awaitInSync();
    write("tail");
    long end = acknowledged.size() / PARTITIONS;
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      var all = RecordsToDelete.beforeOffset(end);
      await(brokers.admin().deleteRecords(partitions().collect(toMap(p -> p, p -> all))).all());
    }
    acknowledged.clear();

    crashWithOldTail();
    // What Kafka's sweep of expired segments would do, in up to five minutes.
    for (TopicPartition partition : partitions().toList()) {
      for (int node : List.of(0, 1)) {
        Files.delete(segment(node, partition, 0));
        Files.write(segment(node, partition, end), new byte[0]);
      }
    }
    startAll();
    write("tail");
    StringDeserializer text = new StringDeserializer();
    try (var reader =
        new KafkaConsumer<>(KafkaSettings.reader(operator, kafka.bootstrap()), text, text)) {
      assertThat(reader.endOffsets(partitions().toList(), LONG).values())
          .containsOnly(end + acknowledged.size() / PARTITIONS);
    }
    assertNothingLost();
  }

  @Test
  void aTransactionDoesNotEndWhileAPartitionThatItWroteHasNoLeader() {
    TopicPartition lone = new TopicPartition("lone", 0);
    StringSerializer text = new StringSerializer();
    List<String> read = new ArrayList<>();
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap());
        var commits = new KafkaProducer<>(transactional("commits"), text, text);
        var aborts = new KafkaProducer<>(transactional("aborts"), text, text);
        var reader =
            new KafkaConsumer<>(
                KafkaSettings.reader(operator, kafka.bootstrap()),
                new StringDeserializer(),
                new StringDeserializer())) {
      NewTopic onOneBroker = new NewTopic(lone.topic(), Map.of(0, List.of(2)));
      await(brokers.admin().createTopics(List.of(onOneBroker)).all());
      commits.initTransactions();
      aborts.initTransactions();
      begin(commits, lone, "committed");
      begin(aborts, lone, "aborted");

      kafka.broker(2).kill();
      awaitBrokersExactly(brokers, 2);
      commits.commitTransaction();
      aborts.abortTransaction();
      kafka.broker(2).start();
      awaitBrokers(3);

      // Each producer's next marker is the opposite one.
      begin(commits, lone, "aborted later");
      commits.abortTransaction();
      begin(aborts, lone, "committed later");
      aborts.commitTransaction();
      reader.assign(List.of(lone));
      Awaitility.await()
          .atMost(LONG)
          .pollInSameThread()
          .until(
              () -> {
                reader.poll(Duration.ofMillis(200)).forEach(record -> read.add(record.value()));
                return read.contains("committed later");
              });
    }
    assertThat(read).containsExactly("committed", "committed later");
  }

  private Map<String, Object> transactional(String id) {
    Map<String, Object> settings = KafkaSettings.producer(operator, kafka.bootstrap());
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, id);
    settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) LONG.toMillis());
    return settings;
  }

  private static void begin(Producer<String, String> producer, TopicPartition to, String value) {
    producer.beginTransaction();
    await(producer.send(new ProducerRecord<>(to.topic(), to.partition(), "key", value)));
  }

  private static void awaitBrokersExactly(Brokers brokers, int count) {
    Awaitility.await()
        .atMost(LONG)
        .ignoreExceptions()
        .until(() -> await(brokers.admin().describeCluster().nodes()).size() == count);
  }

  private Path segment(int node, TopicPartition partition, long start) {
    return kafka.folder(node).resolve("logs/%s/%020d.log".formatted(partition, start));
  }

  private Stream<TopicPartition> partitions() {
    return topics.stream()
        .flatMap(t -> IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(t, p)));
  }

  private void backUpTail() throws IOException {
    kafka.broker(2).pause();
    for (int p = 0; p < PARTITIONS; p++) {
      copy(kafka.folder(2).resolve("logs/tail-" + p), dir.resolve("backup/tail-" + p));
    }
    kafka.broker(2).resume();
  }

  private void crashWithOldTail() throws IOException {
    // Node 2 is left as every partition's last leader, with the newest metadata.
    kafka.broker(0).stop();
    kafka.broker(1).stop();
    kafka.broker(2).kill();
    loseJournal(2);
    Files.delete(kafka.folder(1).resolve("logs/.kafka_cleanshutdown")); // As if it had crashed.
    for (int p = 0; p < PARTITIONS; p++) {
      Path partition = kafka.folder(2).resolve("logs/tail-" + p);
      MoreFiles.deleteDirectoryContents(partition, RecursiveDeleteOption.ALLOW_INSECURE);
      copy(dir.resolve("backup/tail-" + p), partition);
    }
  }

  private void assertNoneListens() {
    for (String address : kafka.bootstrap().split(",", -1)) {
      int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
      assertThat(Ports.listening("127.0.0.1", port)).isFalse();
    }
  }

  private Path mark(int node) {
    return kafka.folder(node).resolve("logs/new-disk");
  }

  private void startAll() {
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    awaitBrokers(3);
  }

  private void awaitBrokers(int count) {
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      brokers.awaitReady(count, LONG);
    }
  }

  private QuorumInfo quorum() {
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      return await(brokers.admin().describeMetadataQuorum().quorumInfo());
    }
  }

  private void awaitInSync() {
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      Awaitility.await()
          .atMost(LONG)
          .until(
              () ->
                  await(brokers.admin().describeTopics(topics).allTopicNames()).values().stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .allMatch(partition -> partition.isr().size() == 3));
    }
  }

  private void create(String topic) {
    if (topics.add(topic)) {
      try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
        brokers.createTopics(Map.of(topic, PARTITIONS));
      }
    }
  }

  private void write(String topic) {
    create(topic);
    StringSerializer text = new StringSerializer();
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    try (var producer =
        new KafkaProducer<>(KafkaSettings.producer(operator, kafka.bootstrap()), text, text)) {
      for (int i = 0; i < 120; i++) {
        String value = "record " + acknowledged.size();
        sends.add(producer.send(new ProducerRecord<>(topic, i % PARTITIONS, "key", value)));
        acknowledged.add(value);
      }
      sends.forEach(send -> await(send));
    }
  }

  private void assertNothingLost() {
    StringDeserializer text = new StringDeserializer();
    Set<String> read = new HashSet<>();
    try (var reader =
        new KafkaConsumer<>(KafkaSettings.reader(operator, kafka.bootstrap()), text, text)) {
      reader.assign(partitions().toList());
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (read.size() < acknowledged.size() && System.nanoTime() - deadline < 0) {
        reader.poll(Duration.ofMillis(200)).forEach(record -> read.add(record.value()));
      }
    }
    assertThat(read).hasSameSizeAs(acknowledged).containsAll(acknowledged);
  }

  private void emptySegments(int node, String topic) throws IOException {
    for (int p = 0; p < PARTITIONS; p++) {
      Files.write(segment(node, new TopicPartition(topic, p), 0), new byte[0]);
    }
  }

  /** Or the node would mend its partitions by itself. */
  private void loseJournal(int node) throws IOException {
    MoreFiles.deleteRecursively(
        kafka.folder(node).resolve("journal"), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void wipe(int node) throws IOException {
    MoreFiles.deleteDirectoryContents(kafka.folder(node), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }
}
