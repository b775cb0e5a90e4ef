package dev.pmesh.kafka.internal.state;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.kafka.KeyedState;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.kafka.internal.state.Changelog.Change;
import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.utils.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The bytes and labels behind a {@link KeyedState}. A handler's writes are a draft until its call
 * has succeeded, so that a record that is handed over again does not count twice. There is one
 * draft at a time.
 */
public final class Entries implements AutoCloseable {
  /** Ends the wait of two handlers that each have a draft where the other wants one. */
  private static final long PATIENCE_SECONDS = 10;

  /** The value is kept as bytes, so that no caller shares an object with another zone. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  public record Entry(Label label, byte @Nullable [] value) {
    static final Entry NONE = new Entry(Label.PUBLIC, null);
  }

  private final Topic topic;
  private final Clients clients;
  private final Changelog changelog;
  private final Map<Bytes, Entry> stored = new HashMap<>();
  private final Reads reads = new Reads();
  private final Erasures erasures;

  /** Fair, so that a timer has its turn between two calls of a busy handler. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final Condition noDraft = lock.newCondition();
  private @Nullable Draft draft;

  public Entries(Guard kafka, TopicPartition log) {
    this.topic = kafka.topic(log.topic());
    this.clients = kafka.clients();
    this.erasures = new Erasures(kafka.boundary(), topic);
    this.changelog = new Changelog(kafka, log, this::store, reads::outdate);
  }

  /** Joined, not replaced: not every writer of a changelog has seen the key's earlier records. */
  private void store(Bytes key, Entry entry) {
    Label label = stored.getOrDefault(key, Entry.NONE).label.join(entry.label);
    stored.put(key, new Entry(label, entry.value));
    reads.written(key);
  }

  /**
   * Gives a zone the entries to itself until the view is closed.
   *
   * @param writes if not, code outside a handler need not wait for a draft, and does not see it
   */
  public View view(Zone zone, boolean writes) {
    Attempt attempt = Attempt.of(zone);
    if (attempt != null && writes) {
      attempt.prepareToWrite();
    }
    lock.lock();
    try {
      long patience = TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
      while (draft != null && !draft.isOpenTo(attempt) && (writes || isRunning(attempt))) {
        patience = awaitDraft(patience);
      }
      changelog.requireCurrent();
      return new View(attempt);
    } catch (RuntimeException | Error e) {
      lock.unlock();
      throw e;
    }
  }

  private static boolean isRunning(@Nullable Attempt attempt) {
    return attempt != null && attempt.isRunning();
  }

  // Each caller waits in a loop.
  @SuppressWarnings("WaitNotInLoop")
  private long awaitDraft(long nanos) {
    if (nanos <= 0) {
      throw new RefusedException(
          RefusedException.Reason.OVERLOAD,
          "a handler that wrote to the state of " + topic.name + " has not returned");
    }
    try {
      return noDraft.awaitNanos(nanos);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** The entries as one caller sees them. */
  public final class View implements AutoCloseable {
    private final @Nullable Attempt attempt;

    private View(@Nullable Attempt attempt) {
      this.attempt = attempt;
    }

    private Map<Bytes, Change> own() {
      return draft != null && draft.attempt == attempt ? draft.writes : Map.of();
    }

    public Entry get(Bytes key) {
      Change write = own().get(key);
      Entry entry = write != null ? write.entry() : stored.getOrDefault(key, Entry.NONE);
      return erasures.covers(key, entry) ? new Entry(entry.label, null) : entry;
    }

    public Set<Bytes> keys() {
      Set<Bytes> keys = new HashSet<>(stored.keySet());
      keys.addAll(own().keySet());
      return keys;
    }

    public void wasReadBy(Zone zone) {
      reads.note(zone);
    }

    public void wasReadBy(Zone zone, Bytes key) {
      reads.note(zone, key);
    }

    /** The state may have caught up with another writer between a read and a write. */
    private void requireFreshReads(Zone zone, Bytes key) {
      if (!reads.admit(zone, key)) {
        throw new RefusedException(
            RefusedException.Reason.UNTRACEABLE,
            "the state of "
                + topic.name
                + " has had another writer since it was read. Read it again, in the zone that writes");
      }
    }

    /** The zone must have the key's label already. */
    public void put(Zone zone, Bytes key, byte @Nullable [] value) {
      Change write = new Change(zone, key, new Entry(zone.label(), value));
      // A write that cannot be made fails now, where a handler can catch that.
      topic.store.precheck(zone, write.entry().label, Item.of(key.get(), value)).orThrow();
      requireFreshReads(zone, key);
      if (attempt != null && attempt.isRunning()) {
        requireSameBrokers(attempt);
      }
      if (draft == null && attempt != null) {
        Draft first = new Draft(attempt);
        draft = attempt.enlist(first) ? first : null;
      }
      List<Change> changes = new ArrayList<>(erasures.tombstones(zone, stored));
      changes.add(write);
      if (draft == null) {
        changelog.commit(changes);
      } else {
        for (Change change : changes) {
          draft.writes.put(change.key(), change);
        }
        draft.asked.add(key);
      }
    }

    @Override
    public void close() {
      lock.unlock();
    }
  }

  /** A refusal, so that the input is neither parked nor, if a task swallows this, committed. */
  private void requireSameBrokers(Attempt call) {
    if (!call.readsFrom(clients)) {
      throw new RefusedException(
          RefusedException.Reason.UNTRACEABLE,
          topic.name
              + " is on other brokers than the handler's input, so a record could count twice."
              + " Open the state and the consumer from one GuardedKafka");
    }
  }

  /** Counts no flow for a write that is allowed, since its send will. */
  private void requireTaken(Zone zone, Label label, Item item) {
    if (!topic.store.rules().takes(label)) {
      topic.store.prepareChecked(zone, label, item).orThrow();
    }
  }

  private final class Draft implements Attempt.Draft {
    private final Attempt attempt;
    private final Map<Bytes, Change> writes = new LinkedHashMap<>();

    /** The keys that the handler has written. The other writes are erased members' tombstones. */
    private final Set<Bytes> asked = new HashSet<>();

    /** What went into the call's transaction. */
    private List<Change> sent = List.of();

    Draft(Attempt attempt) {
      this.attempt = attempt;
    }

    boolean isOpenTo(@Nullable Attempt caller) {
      return caller == attempt && attempt.isRunning();
    }

    private Change decided(Change write) {
      Entry entry = write.entry();
      Label label = attempt.decides ? attempt.zone.decides(write.zone(), entry.label) : entry.label;
      if (!asked.contains(write.key())) {
        label = label.apartFromConsent();
      }
      requireTaken(attempt.zone, label, Item.of(write.key().get(), entry.value));
      return new Change(write.zone(), write.key(), new Entry(label, entry.value));
    }

    @Override
    public void send(Attempt.Commit transaction) {
      List<Change> changes;
      lock.lock();
      try {
        changes = writes.values().stream().map(this::decided).toList();

      } finally {
        lock.unlock();
      }
      // Without the lock, so that readers need not wait for the brokers. Writers wait for the
      // draft.
      sent = changes;
      changelog.send(transaction, changes);
    }

    @Override
    public void end(Attempt.Outcome outcome) {
      lock.lock();
      try {
        if (!sent.isEmpty()) {
          changelog.ended(outcome, sent);
        }
        draft = null;
        noDraft.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      changelog.close();
    } finally {
      lock.unlock();
    }
  }
}
