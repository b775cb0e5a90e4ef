package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.kafka.KafkaException;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.support.KafkaHeaders;
import org.springframework.kafka.support.serializer.ErrorHandlingDeserializer;
import org.springframework.kafka.support.serializer.ParseStringDeserializer;
import org.springframework.messaging.handler.annotation.Header;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;

/** Listeners as Spring's manual writes them, on a real broker. */
class ListenersTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  private static final List<String> ages = new CopyOnWriteArrayList<>();
  private static final List<String> groups = new CopyOnWriteArrayList<>();
  private static final List<Integer> polled = new CopyOnWriteArrayList<>();
  private static LocalKafka broker;
  private static ConfigurableApplicationContext app;

  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  @EnableKafka
  static class Application {
    @Bean
    ConsumerFactory<String, Integer> consumers() {
      return new DefaultKafkaConsumerFactory<>(
          Map.of(),
          new StringDeserializer(),
          new ErrorHandlingDeserializer<>(
              new ParseStringDeserializer<>((String text) -> Integer.valueOf(text))));
    }

    @Bean
    ListenerCustomizer parking() {
      return (listener, consumer) -> consumer.deadLetters("t-failed");
    }

    @KafkaListener(topics = "t-ages", groupId = "ages")
    void age(ConsumerRecord<String, Integer> record) {
      ages.add(record.key() + "=" + record.value());
    }

    @KafkaListener(topics = "t-scores", groupId = "scores")
    void score(Integer score, @Header(KafkaHeaders.GROUP_ID) String group) {
      groups.add(group + " got " + score);
    }

    @KafkaListener(topics = "t-scores", groupId = "polls", batch = "true")
    void poll(ConsumerRecords<String, Integer> records) {
      records.forEach(record -> polled.add(record.value()));
    }
  }

  /** Has Boot's own consumer factory, and sets nothing. */
  @EnableAutoConfiguration
  static class Payments {
    final List<String> paid = new CopyOnWriteArrayList<>();
    final List<String> tried = new CopyOnWriteArrayList<>();

    @KafkaListener(topics = "t-payments")
    void paid(String payment) {
      paid.add(payment);
    }

    @KafkaListener(
        topics = "t-payments",
        groupId = "tried-${random.uuid}",
        properties = "isolation.level=read_uncommitted")
    void tried(String payment) {
      tried.add(payment);
    }
  }

  @EnableAutoConfiguration
  static class Batches {
    final List<List<String>> common = new CopyOnWriteArrayList<>();
    final List<List<String>> own = new CopyOnWriteArrayList<>();

    @KafkaListener(topics = "t-many", groupId = "common", batch = "true")
    void common(List<String> batch) {
      common.add(List.copyOf(batch));
    }

    @KafkaListener(
        topics = "t-many",
        groupId = "own",
        batch = "true",
        properties = "max.poll.records=3")
    void own(List<String> batch) {
      own.add(List.copyOf(batch));
    }
  }

  /** Listeners that stop their container, die, or do not return. */
  @EnableAutoConfiguration
  static class Troubled {
    final CountDownLatch inside = new CountDownLatch(2);
    final CountDownLatch stopped = new CountDownLatch(2);
    final CountDownLatch stuck = new CountDownLatch(1);
    final CountDownLatch released = new CountDownLatch(1);
    final Map<Integer, Thread> readers = new ConcurrentHashMap<>();
    final AtomicInteger calls = new AtomicInteger();
    @Autowired ObjectProvider<KafkaListenerEndpointRegistry> registry;

    MessageListenerContainer container(String id) {
      return registry.getObject().getListenerContainer(id);
    }

    @KafkaListener(id = "stops", topics = "t-pair", concurrency = "2", autoStartup = "false")
    void stops(ConsumerRecord<String, String> record) throws InterruptedException {
      if (!record.value().equals("down")) {
        readers.put(record.partition(), Thread.currentThread());
        return;
      }
      inside.countDown();
      inside.await();
      container("stops").stop();
      stopped.countDown();
    }

    @KafkaListener(id = "dies", topics = "t-scores", autoStartup = "false")
    void dies(String score) {
      if (calls.incrementAndGet() == 1) {
        throw new StackOverflowError();
      }
    }

    @KafkaListener(id = "sticks", topics = "t-scores", autoStartup = "false")
    void sticks(String score) throws InterruptedException {
      stuck.countDown();
      released.await();
    }
  }

  @EnableAutoConfiguration
  @EnableAsync
  @Import(Copier.class)
  static class Copies {
    @Autowired Copier copier;

    @KafkaListener(topics = "t-scores", groupId = "copies")
    void score(String score) {
      copier.copy(score);
    }
  }

  static class Copier {
    static final CountDownLatch failed = new CountDownLatch(1);
    @Autowired KafkaTemplate<Object, Object> template;

    @Async
    void copy(String score) {
      try {
        var unused = template.send("t-copies", score);
      } catch (KafkaException atOnce) {
        failed.countDown();
        throw atOnce;
      }
    }
  }

  /** Only the broker finds its first record too large. */
  @EnableAutoConfiguration
  static class FallsBack {
    final List<String> handled = new CopyOnWriteArrayList<>();
    @Autowired KafkaTemplate<Object, Object> template;

    @KafkaListener(topics = "t-orders", groupId = "falls-back")
    void order(String order) throws InterruptedException {
      handled.add(order);
      try {
        template.send("t-small", order.repeat(order.equals("large") ? 1000 : 1)).get();
      } catch (ExecutionException | KafkaException tooLarge) {
        template.send("t-small", "left out").join();
      }
    }
  }

  @BeforeAll
  static void start(@TempDir Path dir) {
    broker = LocalKafka.start(dir, 1, mesh::credentials);
    try (Brokers admin =
        Brokers.connect(mesh.credentials(Role.OPERATOR, "test"), broker.bootstrap())) {
      admin.awaitReady(1, PATIENCE);
      admin.applyAcls(mesh.policy());
      admin.createTopics(
          Map.of(
              "t-ages",
              1,
              "t-scores",
              1,
              "t-failed",
              1,
              "t-payments",
              1,
              "t-pair",
              2,
              "t-many",
              1));
    }
    app = run(Application.class);
    send("t-scores", "ann", "7");
    try (Scope request = mesh.enforcer("profiles").enter("job");
        var producer =
            app.getBean(GuardedKafka.class)
                .producer(
                    new StringSerializer(),
                    new StringSerializer(),
                    Map.of("transactional.id", "payer", "transaction.timeout.ms", 200_000))) {
      producer.initTransactions();
      producer.beginTransaction();
      Calls.await(producer.send(new ProducerRecord<>("t-payments", "aborted")));
      producer.abortTransaction();
    }
    send("t-payments", "ann", "made");
  }

  private static ConfigurableApplicationContext run(Class<?> application, String... properties) {
    return new SpringApplicationBuilder(application)
        .initializers(
            it -> it.getBeanFactory().registerSingleton("enforcer", mesh.enforcer("profiles")))
        .properties("spring.main.web-application-type=none", "pmesh.kafka=" + broker.bootstrap())
        .properties(properties)
        .run();
  }

  @AfterAll
  static void stop() {
    try (LocalKafka running = broker) {
      app.close();
    }
  }

  @Test
  void aRecordThatCannotBeReadIsParkedAndOnlyATombstoneArrivesAsNull() {
    send("t-ages", "ann", "thirty");
    send("t-ages", "bo", null);
    send("t-ages", "cy", "40");

    await().atMost(PATIENCE).until(() -> ages.contains("cy=40"));
    assertThat(ages).containsOnly("bo=null", "cy=40");
    List<String> parked = new CopyOnWriteArrayList<>();
    try (var reader =
        app.getBean(GuardedKafka.class)
            .consumer("reader", new StringDeserializer(), new StringDeserializer())
            .topics("t-failed")
            .start(record -> parked.add(record.value()))) {
      await().atMost(PATIENCE).until(() -> parked.contains("thirty"));
    }
  }

  @Test
  void aListenerCanTakeItsGroup() {
    await().atMost(PATIENCE).until(() -> groups.contains("scores got 7"));
  }

  @Test
  void aBatchListenerCanTakeConsumerRecords() {
    await().atMost(PATIENCE).until(() -> polled.contains(7));
  }

  @Test
  void aBatchIsNoLargerThanMaxPollRecords() {
    List<String> sent = IntStream.range(0, 200).mapToObj(i -> "v" + i).toList();
    try (Scope request = mesh.enforcer("profiles").enter("job");
        var producer =
            app.getBean(GuardedKafka.class)
                .producer(new StringSerializer(), new StringSerializer())) {
      for (String value : sent) {
        var unused = producer.send(new ProducerRecord<>("t-many", value));
      }
    }
    try (var bounded = run(Batches.class, "spring.kafka.consumer.max-poll-records=10")) {
      Batches got = bounded.getBean(Batches.class);
      for (List<List<String>> calls : List.of(got.common, got.own)) {
        await()
            .atMost(PATIENCE)
            .until(() -> calls.stream().flatMap(List::stream).toList().containsAll(sent));
      }
      assertThat(got.common).allMatch(batch -> batch.size() <= 10);
      assertThat(got.own).allMatch(batch -> batch.size() <= 3);
    }
  }

  @Test
  void onlyAListenerThatAsksForAbortedRecordsGetsThem() {
    try (var plain = run(Payments.class)) {
      Payments got = plain.getBean(Payments.class);
      await().atMost(PATIENCE).until(() -> got.paid.contains("made") && got.tried.contains("made"));
      assertThat(got.paid).containsOnly("made");
      assertThat(got.tried).containsOnly("aborted", "made");

      // A later Boot may bring more defaults that replace the adapter's.
      ConsumerFactory<?, ?> consumers = plain.getBean(ConsumerFactory.class);
      ProducerFactory<?, ?> producers = plain.getBean(ProducerFactory.class);
      assertThat(
              ClientSettings.forAdapter(
                  consumers.getConfigurationProperties(), plain.getEnvironment(), "consumer"))
          .containsOnlyKeys("isolation.level");
      assertThat(
              ClientSettings.forAdapter(
                  producers.getConfigurationProperties(), plain.getEnvironment(), "producer"))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "consumer.isolation-level",
        "consumer.properties.isolation.level",
        "consumer.properties[isolation.level]"
      })
  void anApplicationCanAskForAbortedRecords(String property) {
    try (var asking =
        run(
            Payments.class,
            "spring.kafka." + property + "=read_uncommitted",
            "spring.kafka.consumer.group-id=" + property)) {
      Payments got = asking.getBean(Payments.class);
      await().atMost(PATIENCE).until(() -> got.paid.contains("made"));
      assertThat(got.paid).containsOnly("aborted", "made");
    }
  }

  @Test
  void anAsyncSendThatFailsAtOnceBringsItsInputAgain() {
    List<String> copies = new CopyOnWriteArrayList<>();
    try (var copying = run(Copies.class, "spring.kafka.producer.properties.max.block.ms=100");
        Brokers admin =
            Brokers.connect(mesh.credentials(Role.OPERATOR, "test"), broker.bootstrap())) {
      awaitZero(Copier.failed);
      admin.createTopics(Map.of("t-copies", 1));
      try (var reader =
          app.getBean(GuardedKafka.class)
              .consumer("copy-reader", new StringDeserializer(), new StringDeserializer())
              .topics("t-copies")
              .start(record -> copies.add(record.value()))) {
        await().atMost(PATIENCE).until(() -> copies.contains("7"));
      }
    }
  }

  @Test
  void aListenerThatTakesATemplatesFailureGoesOn() {
    try (Brokers admin =
        Brokers.connect(mesh.credentials(Role.OPERATOR, "test"), broker.bootstrap())) {
      var small =
          new NewTopic("t-small", 1, (short) 1).configs(Map.of("max.message.bytes", "1000"));
      admin.createTopics(List.of(small, new NewTopic("t-orders", 1, (short) 1)));
    }
    send("t-orders", "ann", "large");
    send("t-orders", "ann", "last");
    try (var shop =
            run(
                FallsBack.class,
                "spring.kafka.producer.properties.linger.ms=200",
                "spring.kafka.producer.compression-type=none");
        Brokers admin =
            Brokers.connect(mesh.credentials(Role.OPERATOR, "test"), broker.bootstrap())) {
      var partition = new TopicPartition("t-orders", 0);
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  Calls.await(
                          admin
                              .admin()
                              .listConsumerGroupOffsets("falls-back")
                              .partitionsToOffsetAndMetadata())
                      .get(partition),
              committed -> committed != null && committed.offset() == 2);
      assertThat(shop.getBean(FallsBack.class).handled).startsWith("large").endsWith("last");
    }
  }

  @Test
  void twoListenerThreadsCanStopTheirContainerAtOnce() {
    var troubled = run(Troubled.class);
    Troubled listeners = troubled.getBean(Troubled.class);
    MessageListenerContainer container = listeners.container("stops");
    // Were a listener to wait for its own thread, only this would end the wait.
    container.getContainerProperties().setShutdownTimeout(PATIENCE.multipliedBy(2).toMillis());
    container.start();
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              sendToBoth("up");
              return Set.copyOf(listeners.readers.values()).size() == 2;
            });
    sendToBoth("down");
    awaitZero(listeners.stopped);
    assertThat(container.isRunning()).isFalse();
    // After a deadlock this would hang too.
    troubled.close();
  }

  @Test
  void aContainerWhoseConsumerDiedStartsAgain() {
    try (var troubled = run(Troubled.class)) {
      Troubled listeners = troubled.getBean(Troubled.class);
      MessageListenerContainer container = listeners.container("dies");
      container.start();
      await().atMost(PATIENCE).until(() -> !container.isRunning());
      container.start();
      await().atMost(PATIENCE).until(() -> listeners.calls.get() > 1);
    }
  }

  /** As when a listener calls {@code System.exit}, which waits for the context to close. */
  @Test
  void aListenerThatDoesNotReturnDelaysAStopOnlyUntilItsTimeout() {
    try (var troubled = run(Troubled.class)) {
      Troubled listeners = troubled.getBean(Troubled.class);
      MessageListenerContainer container = listeners.container("sticks");
      container.getContainerProperties().setShutdownTimeout(100);
      container.start();
      CountDownLatch ended = new CountDownLatch(1);
      try {
        awaitZero(listeners.stuck);
        assertThat(
                CompletableFuture.runAsync(
                    () -> {
                      container.stop();
                      container.stop(ended::countDown);
                    }))
            .succeedsWithin(PATIENCE);
        assertThat(ended.getCount()).isOne();
      } finally {
        listeners.released.countDown();
      }
      awaitZero(ended);
    }
  }

  private static void awaitZero(CountDownLatch latch) {
    await().atMost(PATIENCE).until(() -> latch.getCount() == 0);
  }

  private static void sendToBoth(String value) {
    send(new ProducerRecord<>("t-pair", 0, null, value));
    send(new ProducerRecord<>("t-pair", 1, null, value));
  }

  private static void send(String topic, String key, String value) {
    send(new ProducerRecord<>(topic, key, value));
  }

  private static void send(ProducerRecord<String, String> record) {
    try (Scope request = mesh.enforcer("profiles").enter("job");
        var producer =
            app.getBean(GuardedKafka.class)
                .producer(new StringSerializer(), new StringSerializer())) {
      var unused = producer.send(record);
    }
  }
}
