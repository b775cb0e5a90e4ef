package dev.pmesh.kafka.internal.consume;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Floors;
import dev.pmesh.kafka.internal.call.Lost;
import dev.pmesh.kafka.internal.call.Outgrown;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.BytesDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forms batches from the backlog, checks them and calls the handler. A record is a batch of one.
 */
final class Delivery<K, V> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);

  static final String UNSENDABLE =
      "an output is too large or invalid for its topic, and the consumer has no dead-letter topic";

  /** So many denied records may wait behind a batch that is not yet full. */
  private static final int MAX_DENIED = 10_000;

  private static final Duration OUTPUT_WAIT = Duration.ofSeconds(10);

  /** Kafka's own, which keep nothing and cannot fail. They are not the application's code. */
  private static final Set<Class<?>> INERT =
      Set.of(
          ByteArrayDeserializer.class,
          ByteBufferDeserializer.class,
          BytesDeserializer.class,
          StringDeserializer.class);

  private final Boundary boundary;
  private final Backlog backlog;
  private final Lanes lanes;
  private final Batching batching;
  private final Deserializer<K> keys;
  private final Deserializer<V> values;
  private final boolean inertDeserializers;
  private final boolean keepsBytes;
  private final Subscription.Call<K, V> handler;
  private final @Nullable Parking parking;
  private final List<Fetched> batch = new ArrayList<>();

  /** How many records of a failed batch are still to be tried alone. */
  private int singles;

  /** Set once the handler has stored something under one member of a batch. */
  private volatile boolean byMember;

  Delivery(Backlog backlog, Lanes lanes, Subscription<K, V> wanted) {
    this.boundary = lanes.kafka.boundary();
    this.backlog = backlog;
    this.lanes = lanes;
    this.batching = wanted.batching();
    this.keys = wanted.keys();
    this.values = wanted.values();
    this.inertDeserializers = INERT.contains(keys.getClass()) && INERT.contains(values.getClass());
    this.keepsBytes =
        keys.getClass() == ByteArrayDeserializer.class && values.getClass() == keys.getClass();
    this.handler = wanted.handler();
    Subscription.Failures failures = wanted.failures();
    this.parking =
        failures == null
            ? null
            : new Parking(
                lanes, failures.retryTopic(), failures.retries(), failures.deadLetterTopic());
  }

  /**
   * How long until a batch may be due. Records are screened only then, so that a batch's blocks
   * share a few writes to the audit, however many polls brought them.
   */
  long nanosUntilScreening() {
    Fetched oldest = backlog.fresh().peek();
    if (oldest == null) {
      return nanosUntilDue();
    }
    return singles > 0 || backlog.permitted() + backlog.fresh().size() >= batching.maxRecords()
        ? 0
        : Math.min(nanosUntilDue(), nanosUntilLate(oldest));
  }

  /** How long until the oldest screened record must move on; negative if it is late. */
  long nanosUntilDue() {
    Fetched oldest = backlog.screened().peek();
    if (oldest == null) {
      return Long.MAX_VALUE;
    }
    if (oldest.denial != null
        || singles > 0
        || backlog.permitted() >= batching.maxRecords()
        || backlog.screened().size() - backlog.permitted() >= MAX_DENIED) {
      return 0;
    }
    return nanosUntilLate(oldest);
  }

  private long nanosUntilLate(Fetched record) {
    return batching.maxWaitNanos() - (System.nanoTime() - record.arrivedNanos);
  }

  /** Moves the oldest record on, with its batch. What it throws leaves them to be tried again. */
  void step() {
    if (backlog.screened().element().denial != null) {
      backlog.finish(1);
      return;
    }
    int passed = gather(false);
    Label joined = labelOfBatch();
    if (batch.size() > 1 && !backlog.admits(joined)) {
      passed = gather(true);
      joined = labelOfBatch();
    }
    if ((inertDeserializers || backlog.stands(batch)) && lend() && run(joined)) {
      singles = Math.max(0, singles - 1);
      backlog.finish(passed);
      if (batching.commitEach()) {
        lanes.commit();
      }
    }
  }

  /**
   * Fills the batch, and gives how many screened records that covers.
   *
   * @param withMembers whether to judge the members again as each joins. That is dear, and those
   *     who pass alone nearly always pass together.
   */
  private int gather(boolean withMembers) {
    int limit = singles > 0 ? 1 : batching.maxRecords();
    batch.clear();
    Label joined = Label.PUBLIC;
    int passed = 0;
    for (Fetched record : backlog.screened()) {
      if (record.denial != null) {
        // Handing over a later record would show the block before it is durable.
        backlog.settle(record, record.denial);
      } else {
        Label own = record.screenedLabel();
        Label wider = joined.join(withMembers ? own : own.withoutSubjects());
        if (!batch.isEmpty()
            && ((!wider.equals(joined)
                    && !backlog.admits(withMembers ? wider : wider.apartFromConsent()))
                || (byMember && differs(record, batch.get(0))))) {
          break;
        }
        joined = wider;
        batch.add(record);
      }
      passed++;
      if (batch.size() == limit) {
        break;
      }
    }
    return passed;
  }

  private Label labelOfBatch() {
    return batch.size() == 1 ? batch.get(0).screenedLabel() : join(0, batch.size());
  }

  /** By halves, since each member who joined many others would copy their list. */
  private Label join(int from, int to) {
    if (to - from == 1) {
      Label own = batch.get(from).screenedLabel();
      return keepsMembersApart() ? own.apartFromConsent() : own;
    }
    int middle = (from + to) >>> 1;
    return join(from, middle).join(join(middle, to));
  }

  /** A single record gives its zone its member, as it may be parked from there. */
  private boolean keepsMembersApart() {
    return batch.size() > 1 && handler instanceof Subscription.SealedCall<K, V>;
  }

  private static boolean differs(Fetched one, Fetched other) {
    Subjects these = one.screenedLabel().subjects();
    Subjects those = other.screenedLabel().subjects();
    return these.besides(those).hasMembers() || those.besides(these).hasMembers();
  }

  /**
   * A handler gets a record's own arrays. What a failed call may have written there is not covered
   * by the record's label, so a record is fetched again for each further call.
   */
  private boolean lend() {
    for (Fetched record : batch) {
      if (record.lent) {
        backlog.fetchAgain(record);
        return false;
      }
      record.lent = true;
    }
    return true;
  }

  /** Whether the batch is done with. */
  private boolean run(Label joined) {
    Fetched first = batch.get(0);
    Zone zone = boundary.open(joined, first.lane.topic.name);
    Attempt attempt =
        new Attempt(
            zone,
            lanes.transactions,
            parking != null,
            lanes.terms,
            first.lane.name,
            first.raw.offset());
    if (batch.size() > 1
        && (joined.subjects().hasMembers() || keepsMembersApart())
        && batch.stream().anyMatch(record -> differs(record, first))) {
      boolean apart = keepsMembersApart();
      attempt.isDividedBy(() -> divide(zone, apart));
    }
    Floors floors = Floors.NONE;
    for (Fetched record : batch) {
      floors = floors.and(record.lane.takeFloors(record.raw.offset()));
    }
    if (!floors.byTopic().isEmpty()) {
      attempt.startFrom(floors);
    }
    try (Scope scope = zone.bind();
        attempt) {
      return lanes.transactions == null
          ? runPlainly(attempt)
          : Transaction.run(lanes, lanes.transactions, attempt, batch, () -> handOver(attempt));
    } catch (Transaction.Failed notTheRecordsFault) {
      if (notTheRecordsFault.overdue) {
        makeRoomInTime();
      }
      throw notTheRecordsFault;
    } catch (Exception failure) {
      return !(Outgrown.isBehind(failure) && comesAgainHigher(attempt, floors))
          && failed(attempt, failure);
    } catch (Error fatal) {
      throw new HandlerDied(batch.get(0).reference(), fatal);
    } finally {
      zone.end();
    }
  }

  /**
   * While sealed records are opened in zones of their own, another member's data came with the
   * record or from a read, and would be there in a batch of one too.
   */
  private boolean divide(Zone zone, boolean sealed) {
    boolean helps = !sealed || zone.learnt().subjects().hasMembers();
    if (helps) {
      byMember = true;
    }
    return helps;
  }

  /** Whether the batch's next call will give its records labels that this one's lacked. */
  private boolean comesAgainHigher(Attempt attempt, Floors before) {
    Floors needed = attempt.floors();
    batch.forEach(one -> one.lane.keepFloors(one.raw.offset(), one.raw.offset(), needed));
    return !needed.equals(before);
  }

  /** Once may have been a pause. A single record that is overdue twice needs the time. */
  private void makeRoomInTime() {
    Fetched first = batch.get(0);
    if (batch.size() > 1) {
      singles = batch.size();
    } else if (first.lane.overdueAt != first.raw.offset()) {
      first.lane.overdueAt = first.raw.offset();
    } else if (lanes.transactions != null) {
      lanes.transactions.allowLongTransactions();
    }
  }

  private boolean runPlainly(Attempt attempt) throws Exception {
    try {
      if (!handOver(attempt)) {
        return false;
      }
    } catch (Exception failure) {
      // A block ends a single record, and what its handler did before that stands.
      if (batch.size() > 1 || !(FlowException.behind(failure) instanceof BlockedException)) {
        throw failure;
      }
    }
    if (attempt.wasDoneOnReturn()) {
      return true;
    }
    List<Attempt.Draft> drafts = attempt.drafts();
    if (drafts.isEmpty() && attempt.isConfirmed()) {
      return true;
    }
    if (drafts.isEmpty() && attempt.failure() == null && mayGoOnBefore(attempt)) {
      lanes.unconfirmed.add(attempt, batch);
      return true;
    }
    if (!awaitEarlierCalls()) {
      return false;
    }
    attempt.confirm();
    if (drafts.isEmpty()) {
      return true;
    }
    return Transaction.run(lanes, lanes.stateWriter(), attempt, batch, () -> true);
  }

  /** If an earlier input has to come again, so does this one, and it must not count twice. */
  private boolean awaitEarlierCalls() {
    while (!lanes.unconfirmed.await(OUTPUT_WAIT)) {
      if (lanes.unconfirmed.failed() != null || lanes.isClosing()) {
        return false;
      }
    }
    return true;
  }

  private boolean mayGoOnBefore(Attempt unconfirmed) {
    return unconfirmed.awaitsCommit() || !(isWary() || lanes.unconfirmed.isFull());
  }

  private boolean isWary() {
    return batch.stream().anyMatch(record -> record.raw.offset() <= record.lane.waryThrough);
  }

  /** Gives false, and calls nothing, if the policy has changed. */
  private boolean handOver(Attempt attempt) throws Exception {
    Callable<@Nullable CompletionStage<?>> call = prepare(attempt.zone);
    // Also if it was asked before the deserializers saw the records, since they take time.
    if (!backlog.admit(attempt.zone, batch, keepsMembersApart())) {
      return false;
    }
    try {
      CompletionStage<?> stage = call.call();
      if (stage != null) {
        attempt.endsWith(stage, batch.size() == 1, isWary());
      }
    } catch (Exception failure) {
      attempt.finish();
      throw failure;
    }
    attempt.finish();
    return true;
  }

  /** Deserializes the batch, and gives the call of the handler. */
  private Callable<@Nullable CompletionStage<?>> prepare(Zone zone) {
    if (handler instanceof Subscription.SealedCall<K, V> apart) {
      List<Sealed<ConsumerRecord<K, V>>> sealed = new ArrayList<>(batch.size());
      for (Fetched record : batch) {
        sealed.add(seal(zone, record));
      }
      return () -> apart.call(sealed);
    }
    List<ConsumerRecord<K, V>> records = new ArrayList<>(batch.size());
    for (Fetched record : batch) {
      records.add(deserialize(record.raw));
    }
    return () -> ((Subscription.OpenCall<K, V>) handler).call(records);
  }

  private Sealed<ConsumerRecord<K, V>> seal(Zone zone, Fetched record) {
    Zone own = zone.subZone();
    own.join(record.screenedLabel(), record.lane.topic.name);
    try (Scope scope = own.bind()) {
      return Sealed.of(deserialize(record.raw));
    } catch (RuntimeException failure) {
      zone.join(own.label(), record.lane.topic.name);
      throw failure;
    }
  }

  /**
   * A block is audited, so it ends a single record. The others of a batch may be allowed. This runs
   * outside the zone, so that what it reports stays readable in the log.
   */
  private boolean failed(Attempt attempt, Exception failure) {
    FlowException outcome = FlowException.behind(failure);
    if (outcome instanceof RefusedException) {
      throw outcome;
    }
    Fetched first = batch.get(0);
    if (outcome == null && !Lost.isUnsendable(failure)) {
      if (failure instanceof Lost notTheRecordsFault) {
        throw notTheRecordsFault;
      }
      if (parking == null) {
        return tryAgainLater(failure);
      }
    }
    if (batch.size() > 1) {
      singles = batch.size();
      return false;
    }
    try {
      // However the call ends, its input is done only after what it has sent.
      attempt.awaitWork();
      attempt.confirm();
    } catch (Lost lost) {
      if (!Lost.isUnsendable(lost)) {
        throw lost;
      }
      if (outcome != null) {
        return failed(attempt, lost);
      }
    }
    if (outcome != null) {
      return true;
    }
    if (parking == null) {
      // An output may rest on data that changes, and stopping takes an admin: it gets a second try.
      if (first.lane.unsendableAt == first.raw.offset()) {
        backlog.stopAt(first, UNSENDABLE);
      }
      first.lane.unsendableAt = first.raw.offset();
      return false;
    }
    boolean withOffset = parking.hasTransactions() && !lanes.unconfirmed.awaitsCommit();
    if (withOffset && !awaitEarlierCalls()) {
      return false;
    }
    try (Scope scope = attempt.zone.bind()) {
      parking.park(first, failure, withOffset);
    }
    return true;
  }

  /** Holds up the failing record's partition alone. A batch of several is first taken apart. */
  private boolean tryAgainLater(Exception failure) {
    Fetched first = batch.get(0);
    if (first.lane.isTimeToLog()) {
      LOG.warn(
          "{} will be tried again", first.lane.name, new HandlerFailed(first.reference(), failure));
    }
    if (batch.stream().allMatch(record -> record.lane == first.lane)) {
      backlog.fetchAgain(first);
      lanes.rest(first.lane);
    } else {
      singles = batch.size();
    }
    return false;
  }

  @SuppressWarnings("unchecked") // Both types are byte[] if it keeps the bytes.
  private ConsumerRecord<K, V> deserialize(ConsumerRecord<byte[], byte[]> fetched) {
    ConsumerRecord<byte[], byte[]> raw = parking == null ? fetched : parking.lendable(fetched);
    if (keepsBytes && parking == null) {
      return (ConsumerRecord<K, V>) raw;
    }
    String topic = raw.topic();
    // A record is parked as it arrived. Any other is fetched again before a further call.
    Headers headers = parking == null ? raw.headers() : new RecordHeaders(raw.headers());
    return new ConsumerRecord<>(
        topic,
        raw.partition(),
        raw.offset(),
        raw.timestamp(),
        raw.timestampType(),
        raw.serializedKeySize(),
        raw.serializedValueSize(),
        raw.key() == null ? null : keys.deserialize(topic, headers, raw.key()),
        raw.value() == null ? null : values.deserialize(topic, headers, raw.value()),
        headers,
        raw.leaderEpoch());
  }

  @Override
  public void close() {
    try (keys;
        values;
        parking) {
      batch.clear();
    }
  }

  /** As {@link HandlerFailed}, for an error, which ends the consumer. */
  static final class HandlerDied extends Error {
    HandlerDied(String reference, Error failure) {
      super("the handler threw " + failure.getClass().getName() + " on " + reference);
      setStackTrace(failure.getStackTrace());
    }
  }

  /** Names the failure's class and place but not its message, which may quote a record. */
  static final class HandlerFailed extends RuntimeException {
    HandlerFailed(String reference, Exception failure) {
      super("the handler threw " + failure.getClass().getName() + " on " + reference);
      setStackTrace(failure.getStackTrace());
    }
  }
}
