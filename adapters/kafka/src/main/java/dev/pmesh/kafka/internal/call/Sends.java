package dev.pmesh.kafka.internal.call;

import com.google.common.base.Throwables;
import dev.pmesh.weaver.futures.FutureRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of a call or a job, and how they have fared. The owner's lock guards this. */
final class Sends {
  /**
   * A record that Kafka can never take, and the task that has learnt so from its future.
   *
   * @param run the future within that task whose code learnt it, as on a direct executor
   */
  private record Unsendable(Send send, Object task, @Nullable FutureRun run) {
    boolean isKnownTo(Object current) {
      return task.equals(current) && (run == null || !run.isOver());
    }
  }

  // Nearly every call leaves both empty.
  private List<Send> failed = Collections.emptyList();
  private List<Unsendable> unsendable = Collections.emptyList();
  private @Nullable Exception failure;
  private int pending;
  private int callbacks;

  /** Null stands for a record whose denial is not settled yet. */
  void begin(@Nullable Send send) {
    pending++;
    callbacks += send != null && send.hasCallback() ? 1 : 0;
  }

  void end(@Nullable Send send) {
    pending--;
    callbacks -= send != null && send.hasCallback() ? 1 : 0;
    if (send != null && send.unheardFailure() != null) {
      failed = failed.isEmpty() ? new ArrayList<>() : failed;
      failed.add(send);
    }
  }

  void fail(Exception cause) {
    failure = cause;
  }

  boolean areAnswered() {
    return pending == 0;
  }

  boolean areStored() {
    return pending == 0 && failure == null && failed.isEmpty();
  }

  /** Whether any is yet to run. It may hand on tasks. */
  boolean haveCallbacks() {
    return callbacks > 0;
  }

  void toldUnsendable(Send send, Object task, @Nullable FutureRun run) {
    unsendable = unsendable.isEmpty() ? new ArrayList<>() : unsendable;
    unsendable.add(new Unsendable(send, task, run));
  }

  boolean anyToldUnsendable() {
    return !unsendable.isEmpty();
  }

  /** Forgets who was told of the records behind a failure that a task has taken, and gives them. */
  List<Send> takeTold(Object task, Throwable taken) {
    List<Unsendable> told =
        unsendable.stream()
            .filter(one -> one.task.equals(task))
            .filter(one -> Throwables.getCausalChain(taken).contains(one.send.unheardFailure()))
            .toList();
    unsendable.removeAll(told);
    return told.stream().map(Unsendable::send).toList();
  }

  /** A task that sends again has caught what it was told. One that ends may have thrown it away. */
  void sendsAgain(Object task) {
    unsendable.stream().filter(one -> one.isKnownTo(task)).forEach(one -> one.send.dealtWith());
    unsendable.removeIf(one -> one.isKnownTo(task));
  }

  /**
   * A failure that the sender has not taken from its future.
   *
   * @param working whether a task may yet replace a record that Kafka can never take
   */
  @Nullable Exception failure(boolean working) {
    if (failure != null) {
      return failure;
    }
    for (Send send : failed) {
      Exception unheard = send.unheardFailure();
      if (unheard != null && !(working && Lost.isUnsendable(unheard))) {
        return unheard;
      }
    }
    return null;
  }
}
