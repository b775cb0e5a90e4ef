package dev.pmesh.kafka;

import dev.pmesh.enforcer.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a consumer's regular commits behind the inputs whose sealed items a worker has yet to send,
 * so that they come again after a crash. No thread ever waits for these: the queue may be one that
 * nobody empties, or its worker may wait for more items.
 */
final class Outbox {
  static final int MAX_INPUTS_A_PARTITION = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

  /** Longer than Kafka's default delivery timeout. */
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(3);

  /** Consumers may share a queue, so one's items can be waiting behind another's. */
  private static final Turns ALL_TURNS = new Turns(ANSWER_LIMIT);

  private final Map<TopicPartition, NavigableMap<Long, Items>> held = new HashMap<>();
  private boolean warned;

  /** A zone in which a thread has opened such an item, with that thread's sends from then on. */
  static final class Job {
    private static final ThreadLocal<@Nullable Job> LATEST = new ThreadLocal<>();

    final AtomicInteger unanswered;
    private final Level zone;

    private Job(Level zone, AtomicInteger unanswered) {
      this.zone = zone;
      this.unanswered = unanswered;
    }

    static @Nullable Job current() {
      Job job = LATEST.get();
      return job == null || job.zone.isOver() ? null : job;
    }

    private static Job begin() {
      Job job = current();
      Level zone = Objects.requireNonNull(Level.current());
      if (job == null || !zone.isWithin(job.zone)) {
        // What the thread sends from now on may still be the earlier job's too.
        job = new Job(zone, job == null ? new AtomicInteger() : job.unanswered);
        LATEST.set(job);
      }
      return job;
    }

    private boolean isDone() {
      return zone.isOver() && unanswered.get() == 0;
    }
  }

  /** What one call has queued. */
  static final class Items {
    private final long bornNanos = System.nanoTime();
    private final Set<Job> jobs = new HashSet<>(0);
    private final Turns turns;
    private int unopened;

    Items() {
      this(ALL_TURNS);
    }

    Items(Turns turns) {
      this.turns = turns;
    }

    /** Gives what to run on the thread that opens the item. */
    synchronized Runnable add() {
      unopened++;
      return this::opened;
    }

    private synchronized void opened() {
      unopened--;
      turns.note(bornNanos, System.nanoTime());
      jobs.removeIf(Job::isDone);
      jobs.add(Job.begin());
    }

    private synchronized boolean areSent() {
      return unopened == 0 && jobs.stream().allMatch(Job::isDone);
    }

    /** The clock starts again when an earlier item is opened, as these are queued behind it. */
    private synchronized boolean areOverdue(long nowNanos) {
      boolean onTheWire = unopened == 0 && jobs.stream().allMatch(job -> job.zone.isOver());
      long since = nowNanos - (onTheWire ? ANSWER_LIMIT : Tasks.LIMIT).toNanos();
      return bornNanos - since < 0 && !turns.anyUpTo(bornNanos, since);
    }
  }

  /** In a full partition, the last offset waits for the newest items in place of its own. */
  void add(TopicPartition partition, long offset, Items items) {
    NavigableMap<Long, Items> calls = held.computeIfAbsent(partition, p -> new TreeMap<>());
    calls.put(calls.size() < MAX_INPUTS_A_PARTITION ? offset : calls.lastKey(), items);
  }

  /** The partition's first offset that is held, or the largest number if none is. */
  long oldest(TopicPartition partition, long nowNanos) {
    NavigableMap<Long, Items> calls = held.get(partition);
    for (; calls != null && !calls.isEmpty(); calls.pollFirstEntry()) {
      Items items = calls.firstEntry().getValue();
      if (items.areSent()) {
        continue;
      }
      if (!items.areOverdue(nowNanos)) {
        return calls.firstKey();
      }
      if (!warned) {
        warned = true;
        LOG.warn(
            "A sealed item that the handler of {} queued was not dealt with in time. Such inputs"
                + " are committed late, and all the same",
            partition.topic());
      }
    }
    return Long.MAX_VALUE;
  }

  void drop(Collection<TopicPartition> partitions) {
    partitions.forEach(held::remove);
  }
}
