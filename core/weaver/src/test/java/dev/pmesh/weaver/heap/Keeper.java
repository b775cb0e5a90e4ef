package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.TransferContract.Step;
import io.grpc.Context;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** A framework with no barriers, which keeps an object in a place that has no stamp. */
final class Keeper {
  private volatile Object kept = "";

  void keep(Object value) {
    kept = value;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T kept() {
    return (T) kept;
  }

  /** Starts the step on a thread that gets nothing from this one, and gives nothing back. */
  FutureTask<?> start(Step step) {
    try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      FutureTask<?> outcome =
          new FutureTask<>(
              () -> {
                try (Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
                  step.run();
                }
                return null;
              });
      Thread thread = new Thread(outcome);
      thread.setDaemon(true);
      thread.start();
      return outcome;
    }
  }

  void finish(FutureTask<?> started) throws Exception {
    try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      started.get();
    }
  }

  void elsewhere(Step step) throws Exception {
    finish(start(step));
  }

  /** It equals nothing, and has another thread take the step whenever it is compared. */
  Object probe(Step meanwhile) {
    return new Object() {
      @Override
      public int hashCode() {
        return 0;
      }

      @Override
      public boolean equals(Object other) {
        try {
          elsewhere(meanwhile);
          return false;
        } catch (Exception e) {
          throw new AssertionError(e);
        }
      }
    };
  }

  /** This thread's own scope stays as it is. */
  void raiseElsewhere(Zone zone, Label label) throws InterruptedException {
    Thread thread = new Thread(() -> zone.join(label, "another thread"));
    thread.start();
    thread.join();
  }

  FutureTask<?> lockElsewhere(CountDownLatch locked, CountDownLatch done) {
    return start(
        () -> {
          Object lock = kept;
          synchronized (lock) {
            locked.countDown();
            done.await();
          }
        });
  }

  static Context contextOf(Zone zone) {
    try (Scope bound = zone.bind()) {
      return Context.current();
    }
  }

  /** Waits until a thread has been seen in the method a few times. */
  static void awaitIn(String method) throws InterruptedException {
    for (int seen = 0; seen < 5; Thread.sleep(20)) {
      if (Thread.getAllStackTraces().values().stream()
          .anyMatch(
              stack -> Stream.of(stack).anyMatch(frame -> frame.getMethodName().equals(method)))) {
        seen++;
      }
    }
  }
}
