package dev.pmesh.kafka.internal.produce;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.admin.Probe;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Outgrown;
import dev.pmesh.kafka.internal.call.Refusals;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.client.CommitsByName;
import dev.pmesh.kafka.internal.client.StandIn;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Checks and sends serialized records, and keeps track of their transactions. */
public final class Writer implements Attempt.Commit, AutoCloseable {
  private static final int OWN_WAIT_MILLIS = 15_000;

  private final Guard kafka;
  private final Boundary boundary;
  private final Map<String, Object> settings;
  private final Supplier<Producer<byte[], Checked>> clients;
  private final Duration maxBlock;
  private volatile Producer<byte[], Checked> wire;
  private volatile @Nullable Uncommitted uncommitted;

  /** Whether a commit has aborted the transaction, so that the caller's abort has nothing to do. */
  private volatile boolean abortedInCommit;

  private volatile boolean initialised;
  private volatile boolean commitsByName;
  private boolean closed;

  /** The lists hold the application's plugins, as {@link StandIn} takes them. */
  public Writer(Guard kafka, Map<String, ?> settings, List<?> forKeys, List<?> forValues) {
    this.kafka = kafka;
    this.boundary = kafka.boundary();
    this.settings = new HashMap<>(settings);
    var keys = StandIn.ForBytes.of(forKeys);
    var values = Checked.Sealer.of(forValues, this::requireDurable);
    this.maxBlock = millis(ProducerConfig.MAX_BLOCK_MS_CONFIG);
    this.clients =
        () -> kafka.clients().producer(Partitioning.insertedIn(this.settings), keys, values);
    this.wire = clients.get();
  }

  /** One for the adapter's own transactions. Its waits are short, as a consumer shares them. */
  public static Writer own(Guard kafka, String transactionalId, Map<String, ?> overrides) {
    Map<String, Object> settings = new HashMap<>(overrides);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    settings.put(ProducerConfig.LINGER_MS_CONFIG, 0);
    settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, OWN_WAIT_MILLIS);
    settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, OWN_WAIT_MILLIS);
    return new Writer(kafka, settings, List.of(), List.of());
  }

  /** One that no rival can have. */
  public static String newTransactionalId() {
    return "pmesh/" + UUID.randomUUID();
  }

  /** Kafka's client, for what involves no record. */
  public Producer<?, ?> client() {
    return wire;
  }

  public boolean usesBrokersOf(Clients other) {
    return kafka.clients().sharesBrokersWith(other);
  }

  /**
   * Sends under a zone's label, or throws the block or refusal.
   *
   * @param given the record before it was serialized
   */
  public Future<RecordMetadata> send(
      Zone zone,
      ProducerRecord<?, ?> given,
      ProducerRecord<byte[], byte[]> bytes,
      @Nullable Callback callback) {
    Output output = new Output(zone, callback);
    return Refusals.heeding(
        zone,
        () -> {
          Denial.requireNone(checkAndSend(zone, given, bytes, output));
          return output;
        });
  }

  /** As {@link #send}, without waiting for the audit. Gives null if the record is on its way. */
  public @Nullable Denial trySend(
      Zone zone,
      ProducerRecord<?, ?> given,
      ProducerRecord<byte[], byte[]> bytes,
      @Nullable Callback callback) {
    Denial denial;
    try {
      denial = checkAndSend(zone, given, bytes, new Output(zone, callback));
    } catch (RefusedException notDurable) {
      denial = boundary.refuse(notDurable.reason());
    }
    if (denial != null) {
      Refusals.heed(zone, denial);
    }
    return denial;
  }

  private @Nullable Denial checkAndSend(
      Zone zone, ProducerRecord<?, ?> given, ProducerRecord<byte[], byte[]> bytes, Output output) {
    Topic topic = kafka.topic(bytes.topic());
    Uncommitted transaction = uncommitted;
    Attempt call = Attempt.of(zone);
    Label label =
        call == null || transaction == null
            ? zone.label()
            : call.floors().raise(topic.name, zone.label());
    Decision<Store.Write> decision =
        topic.store.prepare(
            zone, label, RecordItem.of(bytes.key(), bytes.value(), bytes.headers()));
    if (!(decision instanceof Decision.Allowed<Store.Write> allowed)) {
      return decision.denial();
    }
    try {
      hand(
          new Checked(given, bytes, zone, label, topic, allowed.value()),
          call,
          transaction,
          output);
      return null;
    } catch (Partitioning.Raised raised) {
      var placed =
          new ProducerRecord<>(
              topic.name,
              raised.partition,
              bytes.timestamp(),
              bytes.key(),
              bytes.value(),
              bytes.headers());
      return checkAndSend(zone, given, placed, output);
    }
  }

  private void hand(
      Checked record, @Nullable Attempt call, @Nullable Uncommitted transaction, Output output) {
    if (call != null && call.commitsThrough(this) && !call.isRunning()) {
      throw new IllegalStateException(
          "a task cannot send in the consumer's transaction once its handler's call has ended");
    }
    if (transaction != null) {
      transaction.add(call == null || call.commitsThrough(this) ? null : call, record);
    }
    try {
      output.send(wire, record, transaction != null);
    } finally {
      if (transaction != null && record.turnedAway) {
        transaction.remove(record);
      }
    }
  }

  /** Call {@link #decide} first if the transaction has other records. */
  @Override
  public Future<RecordMetadata> sendDecided(
      Zone zone, Label label, ProducerRecord<byte[], byte[]> record) {
    Topic topic = kafka.topic(record.topic());
    Store.Write write =
        topic
            .store
            .prepareChecked(
                zone, label, RecordItem.of(record.key(), record.value(), record.headers()))
            .orThrow();
    return wire.send(new Checked(record, record, zone, label, topic, write).forTheClient());
  }

  @Override
  public void flush() {
    wire.flush();
  }

  public Duration transactionTimeout() {
    return millis(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
  }

  private Duration millis(String setting) {
    Object millis =
        kafka
            .clients()
            .producerSettings(settings)
            .getOrDefault(setting, ProducerConfig.configDef().defaultValues().get(setting));
    return Duration.ofMillis(Long.parseLong(String.valueOf(millis).trim()));
  }

  /** Fetches what a first send to a topic would wait for. */
  public void prepare(String topic) {
    wire.partitionsFor(topic);
    requireDurable(topic);
  }

  private void requireDurable(String topic) {
    kafka.durability().require(topic, maxBlock);
  }

  /** The first half of a commit: gives the records the label that the current zone has by now. */
  public void decide() {
    Uncommitted transaction = uncommitted;
    if (transaction != null) {
      transaction.decide();
    }
  }

  /** See {@link Probe#ends}. */
  public long probe(TopicPartition partition, Runnable meanwhile) {
    return Objects.requireNonNull(Probe.ends(wire, List.of(partition), meanwhile).get(partition));
  }

  public String transactionalId() {
    return String.valueOf(settings.get(ProducerConfig.TRANSACTIONAL_ID_CONFIG)).trim();
  }

  public @Nullable Object chosenTransactionMillis() {
    return settings.get(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
  }

  /** Gives the next client Kafka's own, longer timeout, unless the application has chosen one. */
  public void allowLongTransactions() {
    String name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
    settings.putIfAbsent(name, ProducerConfig.configDef().defaultValues().get(name));
  }

  /** For the adapter's own producers, which ask nothing of the brokers until they are needed. */
  public void initTransactionsOnce() {
    if (!initialised) {
      initTransactions();
    }
  }

  /**
   * Goes on with a new client. Kafka first ends the old one's transaction, one way or the other.
   * Gives false if the producer is closed.
   */
  public boolean restartTransactions() {
    synchronized (this) {
      if (closed) {
        return false;
      }
      wire.close(Duration.ZERO);
      wire = clients.get();
      commitsByName = false;
      endTransaction(false);
    }
    initTransactions();
    return true;
  }

  private void endTransaction(boolean committed) {
    Uncommitted transaction = uncommitted;
    uncommitted = null;
    if (transaction != null) {
      transaction.ended(committed);
    }
  }

  public void initTransactions() {
    wire.initTransactions();
    initialised = true;
  }

  public void beginTransaction() {
    wire.beginTransaction();
    uncommitted = new Uncommitted(boundary, transactionTimeout());
    abortedInCommit = false;
  }

  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    wire.sendOffsetsToTransaction(offsets, group);
  }

  /** The same for a guarded consumer's offsets, which say what topic of its name each is of. */
  public void sendMarkedOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    if (!commitsByName) {
      CommitsByName.in(wire);
      commitsByName = true;
    }
    sendOffsetsToTransaction(offsets, group);
  }

  public void commitTransaction() {
    try {
      decide();
    } catch (FlowException | Outgrown denied) {
      if (denied instanceof FlowException flow) {
        Zone.find().ifPresent(zone -> Refusals.heed(zone, flow));
      }
      abortTransaction();
      abortedInCommit = true;
      throw denied;
    }
    wire.commitTransaction();
    endTransaction(true);
  }

  public void abortTransaction() {
    if (!abortedInCommit) {
      wire.abortTransaction();
    }
    abortedInCommit = false;
    endTransaction(false);
  }

  public void close(Duration timeout) {
    synchronized (this) {
      closed = true;
    }
    try {
      wire.close(timeout);
    } finally {
      endTransaction(false);
    }
  }

  @Override
  public void close() {
    close(Duration.ofMillis(Long.MAX_VALUE));
  }
}
