package shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.weaver.Java25;
import dev.pmesh.weaver.futures.OutcomesFixture;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.StructuredTaskScope;
import java.util.concurrent.StructuredTaskScope.Joiner;
import java.util.concurrent.StructuredTaskScope.Subtask;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;

/** For {@code OwnThreadsTest}. */
public class VirtualTasks extends OutcomesFixture {
  public static void main(String[] args) throws Exception {
    Java25.runAll(VirtualTasks.class, VirtualTasks::new);
  }

  public void anExecutorsFuture() throws Exception {
    assertCarries(task -> Executors.newVirtualThreadPerTaskExecutor().submit(task)::get);
    assertCarries(task -> Executors.newThreadPerTaskExecutor(Thread::new).submit(task)::get);
  }

  public void invokeAll() throws Exception {
    assertCarries(
        task -> Executors.newVirtualThreadPerTaskExecutor().invokeAll(List.of(task)).get(0)::get);
  }

  public void invokeAny() throws Exception {
    assertCarries(
        task -> {
          String first = Executors.newVirtualThreadPerTaskExecutor().invokeAny(List.of(task));
          return () -> first;
        });
  }

  public void mapConcurrent() throws Exception {
    assertCarries(
        task -> {
          var gatherer = Gatherers.mapConcurrent(2, one -> Failable.call(task::call));
          List<String> all = Stream.of(1).gather(gatherer).toList();
          return () -> all;
        });
  }

  public void aSubtask() throws Exception {
    assertCarries(task -> joined(task)::get);
    assertCarries(task -> joined(task)::state);
    assertCarries(task -> joined(failingAfter(task))::exception);
    assertCarries(task -> joined(failingAfter(task))::toString);
  }

  public void allSubtasks() throws Exception {
    assertCarries(
        task -> {
          try (var scope = StructuredTaskScope.open(Joiner.<String>allSuccessfulOrThrow())) {
            scope.fork(task);
            return scope.join().map(Subtask::get)::toList;
          }
        });
  }

  public void whatJoinReturns() throws Exception {
    assertDoesNotRaise(() -> assertThat(join(first(), () -> "ann")).isEqualTo("ann"));
    assertRaises(() -> assertThat(join(first(), this::readReligion)).isEqualTo("a faith"));
  }

  public void whatJoinThrows() throws Exception {
    assertDoesNotRaise(() -> assertThatThrownBy(() -> join(all(), failingAfter(() -> "ann"))));
    assertRaises(() -> assertThatThrownBy(() -> join(all(), failingAfter(this::readReligion))));
  }

  public void toWaitForAllTellsNothing() throws Exception {
    assertDoesNotRaise(() -> join(Joiner.awaitAll(), this::readReligion));
  }

  private static Joiner<String, String> first() {
    return Joiner.anySuccessfulResultOrThrow();
  }

  private static Joiner<String, Void> all() {
    return Joiner.awaitAllSuccessfulOrThrow();
  }

  private Object join(Joiner<String, ?> joiner, Callable<String> step) throws Exception {
    try (var scope = StructuredTaskScope.open(joiner)) {
      enforcer.subZone(() -> scope.fork(step));
      return scope.join();
    }
  }

  private static Subtask<String> joined(Callable<String> task) throws Exception {
    try (var scope = StructuredTaskScope.open(Joiner.<String>awaitAll())) {
      Subtask<String> subtask = scope.fork(task);
      scope.join();
      return subtask;
    }
  }

  private static Callable<String> failingAfter(Callable<String> task) {
    return () -> {
      throw new IllegalStateException(task.call());
    };
  }
}
