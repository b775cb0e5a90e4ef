package dev.pmesh.weaver.futures;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.concurrent.Callable;

/** For a job in no zone, whose tasks each enter one of their own. */
public abstract class OutcomesFixture extends MeshFixture {
  /** Runs the task somewhere, and gives what takes its outcome. */
  public interface Way {
    Callable<?> start(Callable<String> task) throws Exception;
  }

  public void assertCarries(Way way) throws Exception {
    onANewThread(() -> assertDoesNotRaise(way.start(() -> inAZone(() -> "ann"))::call));
    onANewThread(() -> assertRaises(way.start(() -> inAZone(this::readReligion))::call));
  }

  public String inAZone(Callable<String> read) throws Exception {
    try (Scope member = enforcer.enter("home")) {
      return read.call();
    }
  }

  /** It has no zone and no task, as a program's first has none. */
  private static void onANewThread(Step job) throws Exception {
    Throwable[] failure = new Throwable[1];
    Thread thread =
        new Thread(
            () -> {
              try {
                job.run();
              } catch (Exception | AssertionError e) {
                failure[0] = e;
              }
            });
    thread.start();
    thread.join();
    if (failure[0] != null) {
      throw new AssertionError(failure[0]);
    }
  }
}
