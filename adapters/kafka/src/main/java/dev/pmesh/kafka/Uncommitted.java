package dev.pmesh.kafka;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * What a producer's open transaction has written. Whether it commits may depend on all that the
 * committing zone has read, so each record must have that label. A record cannot be changed once it
 * is sent: if the label has risen, the transaction is aborted and made again from copies.
 */
final class Uncommitted {
  static final int MAX_KEPT_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES = 256;

  private record Write(Zone zone, Label label, Topic topic) {}

  private record Copy(
      Write write, ProducerRecord<byte[], byte[]> unsealed, Future<RecordMetadata> stored) {}

  private final Gate gate;
  private final Set<Write> writes = new LinkedHashSet<>();
  private final List<Copy> copies = new ArrayList<>();
  private final List<Consumer<Producer<byte[], byte[]>>> offsets = new ArrayList<>();
  private final Set<Attempt> heldBack = new HashSet<>();
  private final Duration timeout;
  private volatile long deadlineNanos;
  private long bytes;
  private boolean closed;
  private boolean decided;

  Uncommitted(Gate gate, Duration timeout) {
    this.gate = gate;
    this.timeout = timeout;
  }

  /** Keeps a call's input from being done until this transaction has committed. */
  private void holdBack(Attempt attempt) {
    if (heldBack.isEmpty()) {
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    }
    if (heldBack.add(attempt)) {
      attempt.sendsIn(this);
    }
  }

  /** Whether the brokers will have aborted it. Only a call that it holds back may ask. */
  boolean isOverdue() {
    return System.nanoTime() - deadlineNanos > 0;
  }

  /** A call that aborts its own sends has given them up. Other calls have lost theirs. */
  synchronized void ended(boolean committed) {
    closed = true;
    Attempt ender = Zone.find().map(Attempt::of).orElse(null);
    heldBack.forEach(attempt -> attempt.ended(this, !committed && attempt != ender));
    heldBack.clear();
  }

  /** Call before the record is sent. */
  synchronized void add(
      @Nullable Attempt waiting,
      Zone zone,
      Label label,
      Topic topic,
      ProducerRecord<byte[], byte[]> record,
      Future<RecordMetadata> stored) {
    if (closed) {
      throw new IllegalStateException("the transaction is being committed");
    }
    if (waiting != null) {
      holdBack(waiting);
    }
    Write write = new Write(zone, label, topic);
    writes.add(write);
    bytes += OVERHEAD_BYTES;
    RecordHeaders headers = new RecordHeaders();
    for (Header header : record.headers()) {
      headers.add(header.key(), keep(header.value()));
    }
    headers.remove(LabelHeader.NAME);
    var copy =
        new ProducerRecord<>(topic.name, null, keep(record.key()), keep(record.value()), headers);
    if (bytes <= MAX_KEPT_BYTES) {
      copies.add(new Copy(write, copy, stored));
    } else {
      copies.clear();
    }
  }

  /** The sender may use its arrays again. */
  private byte @Nullable [] keep(byte @Nullable [] part) {
    bytes += part == null ? 0 : part.length;
    return part == null || bytes > MAX_KEPT_BYTES ? null : part.clone();
  }

  synchronized void addOffsets(Consumer<Producer<byte[], byte[]>> send) {
    offsets.add(send);
  }

  /**
   * Leaves the client in a transaction whose records carry the decision to commit it.
   *
   * @throws dev.pmesh.enforcer.FlowException if a topic may not have that label
   * @throws TooLarge if they do not, and were too many to keep
   */
  void carryDecision(Producer<byte[], byte[]> wire) {
    synchronized (this) {
      closed = true;
    }
    if (decided) {
      return; // The commit timed out, and is being tried again.
    }
    Zone decider = Zone.find().orElseGet(this::allSenders);
    Map<Write, Label> raised = new HashMap<>();
    for (Write write : writes) {
      Label label = decider.decides(write.zone, write.label);
      if (!label.equals(write.label)) {
        Denial.requireNone(write.topic.tryWrite(gate, gate.policy(), decider, label));
        raised.put(write, label);
      }
    }
    if (!raised.isEmpty()) {
      if (bytes > MAX_KEPT_BYTES) {
        throw new TooLarge();
      }
      makeAgain(wire, raised, gate.policy());
    }
    decided = true;
  }

  /** Code in no zone may have learnt how any of the senders fared, so it stands for them all. */
  private Zone allSenders() {
    Zone all = gate.open(Label.PUBLIC, "a commit in no zone", null);
    writes.forEach(write -> all.join(write.zone.label(), "a sender in the transaction"));
    return all;
  }

  private void makeAgain(Producer<byte[], byte[]> wire, Map<Write, Label> raised, Policy policy) {
    wire.flush();
    // A send that failed must fail the commit, as its sender was told.
    List<RecordMetadata> places = copies.stream().map(Uncommitted::place).toList();
    wire.abortTransaction();
    wire.beginTransaction();
    for (int i = 0; i < copies.size(); i++) {
      Write write = copies.get(i).write;
      ProducerRecord<byte[], byte[]> first = copies.get(i).unsealed;
      RecordMetadata place = places.get(i);
      var again =
          new ProducerRecord<>(
              first.topic(),
              place.partition(),
              place.hasTimestamp() ? place.timestamp() : null,
              first.key(),
              first.value(),
              new RecordHeaders(first.headers()));
      Label label = Objects.requireNonNullElse(raised.get(write), write.label);
      LabelHeader.add(again, write.topic, label, policy);
      // If it fails, so does the commit.
      Future<RecordMetadata> unused = wire.send(again);
    }
    offsets.forEach(send -> send.accept(wire));
  }

  /** Wrapped, as a bare timeout would tell the caller to commit again. */
  private static RecordMetadata place(Copy copy) {
    try {
      return Calls.await(copy.stored);
    } catch (ApiException e) {
      throw new KafkaException("a send of the transaction failed, so it must be aborted", e);
    }
  }

  static final class TooLarge extends RecordBatchTooLargeException {
    TooLarge() {
      super(
          "the zone's label rose after a send, and a transaction of over "
              + (MAX_KEPT_BYTES >> 20)
              + " MB cannot be labelled again: read before sending, or commit more often");
    }
  }
}
