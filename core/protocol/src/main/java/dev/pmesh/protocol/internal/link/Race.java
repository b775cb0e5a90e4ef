package dev.pmesh.protocol.internal.link;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.protocol.internal.link.Failover.Answer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;

/** The same call at several nodes. Closing it cancels those that are still running. */
final class Race<T> implements AutoCloseable {
  private final IntFunction<ListenableFuture<T>> call;
  private final List<ListenableFuture<Answer<T>>> runners = new ArrayList<>();

  Race(IntFunction<ListenableFuture<T>> call) {
    this.call = call;
  }

  void enter(int node) {
    runners.add(
        Futures.transform(
            call.apply(node), value -> new Answer<>(node, value), MoreExecutors.directExecutor()));
  }

  /** Whether the first node answers or fails in time. */
  boolean isOverWithin(Duration time) {
    return endsWithin(runners.get(0), time);
  }

  /** Whether any node answers in time, or the newest fails. The others were given up. */
  boolean isDecidedWithin(Duration time) {
    List<ListenableFuture<Answer<T>>> deciding =
        runners.stream().filter(one -> !one.isDone() || decides(one)).toList();
    return endsWithin(Futures.inCompletionOrder(deciding).get(0), time)
        && runners.stream().anyMatch(this::decides);
  }

  /** Once it is decided: an answer, or else the newest node's failure. */
  Answer<T> decision() {
    return result(runners.stream().filter(this::decides).findFirst().orElseThrow());
  }

  private boolean decides(Future<Answer<T>> runner) {
    return runner.isDone() && (runner == Iterables.getLast(runners) || Failover.succeeded(runner));
  }

  private static boolean endsWithin(Future<?> runner, Duration time) {
    try {
      runner.get(time.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException e) {
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  boolean firstHasAnswered() {
    return runners.get(0).isDone() && Failover.succeeded(runners.get(0));
  }

  /**
   * The first answer.
   *
   * @throws StatusRuntimeException a rejection, or the first node's failure if all have failed
   */
  Answer<T> winner() {
    for (Future<Answer<T>> next : Futures.inCompletionOrder(runners)) {
      try {
        return result(next);
      } catch (StatusRuntimeException e) {
        if (!Failover.mayPass(e)) {
          throw e;
        }
      }
    }
    return result(runners.get(0));
  }

  private Answer<T> result(Future<Answer<T>> runner) {
    try {
      return runner.get();
    } catch (ExecutionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static StatusRuntimeException interrupted() {
    Thread.currentThread().interrupt();
    return Status.CANCELLED.withDescription("interrupted").asRuntimeException();
  }

  @Override
  public void close() {
    runners.forEach(runner -> runner.cancel(false));
  }
}
