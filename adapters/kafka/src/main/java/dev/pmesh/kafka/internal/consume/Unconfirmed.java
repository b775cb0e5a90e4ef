package dev.pmesh.kafka.internal.consume;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.kafka.internal.call.Attempt;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a handler that have returned while their outputs or tasks are on their way, oldest
 * first. The consumer goes on meanwhile, but commits none of their input.
 */
final class Unconfirmed {

  private static final Duration ROOM_WAIT = Duration.ofMillis(10);

  /** The first and the last offset of a call's input in each partition. */
  record Call(Attempt attempt, Map<TopicPartition, Long> first, Map<TopicPartition, Long> last) {}

  private final int maxCalls;
  private final Deque<Call> calls = new ArrayDeque<>();

  Unconfirmed(int maxCalls) {
    this.maxCalls = maxCalls;
  }

  void add(Attempt attempt, List<Fetched> input) {
    Call call = new Call(attempt, new HashMap<>(2), new HashMap<>(2));
    for (Fetched record : input) {
      call.first.putIfAbsent(record.lane.partition, record.raw.offset());
      call.last.put(record.lane.partition, record.raw.offset());
    }
    calls.add(call);
  }

  Collection<Call> all() {
    return calls;
  }

  void reportIfLate() {
    if (!calls.isEmpty()) {
      calls.element().attempt.reportIfLate(System.nanoTime());
    }
  }

  /**
   * Whether any waits for a commit of the application's, which it may take a later call to make.
   */
  boolean awaitsCommit() {
    return calls.stream().anyMatch(call -> call.attempt.awaitsCommit());
  }

  boolean isFull() {
    return calls.size() >= maxCalls;
  }

  /** Waits only briefly, since the oldest call may take longer than the group waits. */
  boolean awaitRoom() {
    if (!isFull() || awaitsCommit()) {
      return true;
    }
    return calls.element().attempt.awaitAnswers(System.nanoTime() + ROOM_WAIT.toNanos())
        && failed() == null;
  }

  /** The oldest call that is not confirmed, if an output of it has failed. */
  @Nullable Call failed() {
    forgetConfirmed();
    Call oldest = calls.peek();
    return oldest != null && oldest.attempt.failure() != null ? oldest : null;
  }

  /**
   * Each partition's last offset that must come again one call at a time. Calls that share a task
   * object cost each other its zone, so after that failure the later calls would all fail again.
   */
  Map<TopicPartition, Long> suspects(Call failed) {
    boolean zoneless =
        failed.attempt.failure() instanceof RefusedException refusal
            && refusal.reason() == RefusedException.Reason.NO_ZONE;
    Map<TopicPartition, Long> last = new HashMap<>();
    for (Call call : zoneless ? calls : List.of(failed)) {
      call.first.keySet().forEach(at -> last.merge(at, call.last.get(at), Math::max));
    }
    return last;
  }

  private void forgetConfirmed() {
    while (!calls.isEmpty() && calls.element().attempt.isConfirmed()) {
      calls.remove();
    }
  }

  /** Waits for the brokers' answers, and says whether every call's outputs are stored. */
  boolean await(Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    boolean answered = true;
    while (answered && failed() == null && !calls.isEmpty()) {
      answered = calls.element().attempt.awaitAnswers(deadline);
    }
    return calls.isEmpty();
  }

  /** Each partition's oldest offset among the calls' inputs. */
  Map<TopicPartition, Long> oldest() {
    forgetConfirmed();
    Map<TopicPartition, Long> oldest = new HashMap<>();
    calls.forEach(call -> call.first.forEach((at, offset) -> oldest.merge(at, offset, Math::min)));
    return oldest;
  }

  void drop(Collection<TopicPartition> partitions) {
    for (Call call : calls) {
      if (call.first.keySet().removeAll(partitions)) {
        call.attempt.giveUp();
      }
    }
    calls.removeIf(call -> call.first.isEmpty());
  }
}
