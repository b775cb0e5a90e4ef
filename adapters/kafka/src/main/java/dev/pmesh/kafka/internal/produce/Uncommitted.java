package dev.pmesh.kafka.internal.produce;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Floors;
import dev.pmesh.kafka.internal.call.Outgrown;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a producer's open transaction has written. Whether it commits may depend on all that the
 * committing zone has read, so each record must have that label. A record cannot be changed once it
 * is sent: if the label has risen, the transaction is aborted, for its sender to make again.
 */
final class Uncommitted implements Attempt.Holder {
  private record Write(Zone zone, Label label, Topic topic, Store.Uncommitted sealed) {
    Write(Checked record) {
      this(record.zone, record.label, record.topic, record.write.inTransaction());
    }
  }

  private enum Stage {
    OPEN,
    ENDING,
    DECIDED
  }

  private final Boundary boundary;
  private final Multiset<Write> writes = LinkedHashMultiset.create();
  private final Set<Attempt> heldBack = new HashSet<>();
  private final Duration timeout;
  private volatile long deadlineNanos;
  private Stage stage = Stage.OPEN;

  Uncommitted(Boundary boundary, Duration timeout) {
    this.boundary = boundary;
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

  @Override
  public boolean isOverdue() {
    return System.nanoTime() - deadlineNanos > 0;
  }

  synchronized void ended(boolean committed) {
    stage = Stage.ENDING;
    Attempt ender = Zone.find().map(Attempt::of).orElse(null);
    heldBack.forEach(attempt -> attempt.ended(this, committed, attempt == ender));
    heldBack.clear();
  }

  /** Call before the record is sent. */
  synchronized void add(@Nullable Attempt waiting, Checked record) {
    if (stage != Stage.OPEN) {
      throw new IllegalStateException("the transaction is being committed");
    }
    if (waiting != null) {
      holdBack(waiting);
    }
    writes.add(new Write(record));
  }

  /** For a record that was not sent after all. */
  synchronized void remove(Checked record) {
    writes.remove(new Write(record));
  }

  /**
   * Returns if the records carry the decision to commit them.
   *
   * @throws dev.pmesh.enforcer.FlowException if a topic may not have that label
   * @throws Outgrown if each may, and a record lacks it
   */
  synchronized void decide() {
    if (stage == Stage.DECIDED) {
      return; // The commit timed out, and is being tried again.
    }
    stage = Stage.ENDING;
    Zone decider = Zone.find().orElseGet(this::allSenders);
    List<Write> needed = new ArrayList<>();
    for (Write write : writes.elementSet()) {
      Label label = decider.decides(write.zone, write.label);
      if (!write.sealed.carries(label)) {
        write.sealed.checkCommit(decider, label).orThrow();
        needed.add(new Write(write.zone, label, write.topic, write.sealed));
      }
    }
    if (!needed.isEmpty()) {
      Outgrown abort = new Outgrown();
      for (Write write : needed) {
        Attempt call = Attempt.of(write.zone);
        if (call != null) {
          call.outgrown(abort, new Floors(Map.of(write.topic.name, write.label)));
        }
      }
      throw abort;
    }
    stage = Stage.DECIDED;
  }

  /** Code in no zone may have learnt how any of the senders fared, so it stands for them all. */
  private Zone allSenders() {
    Zone all = boundary.open(Label.PUBLIC, "a commit in no zone");
    writes
        .elementSet()
        .forEach(write -> all.join(write.zone.label(), "a sender in the transaction"));
    return all;
  }
}
