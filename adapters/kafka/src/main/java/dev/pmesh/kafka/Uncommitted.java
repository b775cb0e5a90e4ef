package dev.pmesh.kafka;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * What a producer's open transaction has written. Whether it commits may depend on all that the
 * committing zone has read, so each record must have that label. A record cannot be changed once it
 * is sent: if the label has risen, the transaction is aborted and made again: from copies, or if it
 * is large, from what the brokers have of it.
 */
final class Uncommitted {
  static final int MAX_KEPT_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES = 256;

  private record Write(Zone zone, Label label, Topic topic) {}

  private record Copy(Write write, ProducerRecord<byte[], byte[]> unsealed, Output output) {}

  private final Gate gate;
  private final Clients clients;
  private final StoredRecords<Write> stored = new StoredRecords<>();
  private final Set<Write> writes = new LinkedHashSet<>();
  private final List<Copy> copies = new ArrayList<>();
  private final List<Consumer<Producer<byte[], byte[]>>> offsets = new ArrayList<>();
  private final Set<Attempt> heldBack = new HashSet<>();
  private final Duration timeout;
  private volatile long deadlineNanos;
  private long bytes;
  private boolean closed;
  private boolean decided;

  /** Whether making it again has begun. If that fails, the client holds only a part of it. */
  private boolean torn;

  Uncommitted(Gate gate, Clients clients, Duration timeout) {
    this.clients = clients;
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
      Output output) {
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
      copies.add(new Copy(write, copy, output));
    } else {
      copies.forEach(earlier -> stored.add(earlier.write, earlier.output));
      copies.clear();
      stored.add(write, output);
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
   */
  void carryDecision(Producer<byte[], byte[]> wire) {
    synchronized (this) {
      closed = true;
    }
    if (decided) {
      return; // The commit timed out, and is being tried again.
    }
    if (torn) {
      throw new KafkaException("the transaction could not be made again, so it must be aborted");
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
    copies.removeIf(copy -> copy.output.wasTurnedAway());
    // A send that failed must fail the commit, as its sender was told.
    List<RecordMetadata> places =
        copies.stream().map(copy -> StoredRecords.place(copy.output)).toList();
    stored.requireAll();
    wire.abortTransaction();
    wire.beginTransaction();
    torn = true;
    // If one fails, so does the commit.
    StoredRecords.Resend<Write> resend =
        (write, again) -> {
          LabelHeader.add(again, write.topic, raised.getOrDefault(write, write.label), policy);
          return wire.send(again);
        };
    for (int i = 0; i < copies.size(); i++) {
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
      copies.get(i).output.sentAgain(resend.send(copies.get(i).write, again));
    }
    stored.readBack(clients, timeout, resend);
    offsets.forEach(send -> send.accept(wire));
  }
}
