package dev.pmesh.enforcer.internal.deadlines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RoundsTest {
  @Test
  void aRoundThatThrowsIsFollowedByAnother() throws InterruptedException {
    AtomicInteger begun = new AtomicInteger();
    Semaphore done = new Semaphore(0);
    Rounds rounds =
        new Rounds(
            Duration.ZERO,
            () -> {
              if (begun.incrementAndGet() <= 3) {
                throw new IllegalStateException("a bad round");
              }
              done.release();
              return false;
            });
    Thread thread = new Thread(rounds);
    thread.setDaemon(true);
    thread.start();

    rounds.want();
    assertThat(done.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void noWorkIsMissedWhileItFallsAsleepAndItSleepsWithoutAny() throws InterruptedException {
    AtomicInteger left = new AtomicInteger();
    Semaphore done = new Semaphore(0);
    Rounds rounds =
        new Rounds(
            Duration.ZERO,
            () -> {
              int before = left.getAndUpdate(count -> Math.max(0, count - 1));
              if (before == 1) {
                done.release();
              }
              return before > 1;
            });
    Thread thread = new Thread(rounds);
    thread.setDaemon(true);
    thread.start();

    for (int turn = 0; turn < 5000; turn++) {
      left.set(1 + turn % 5);
      rounds.want();
      assertThat(done.tryAcquire(1, TimeUnit.MINUTES)).as("turn %s", turn).isTrue();
    }

    await().until(() -> thread.getState() == Thread.State.WAITING);
  }
}
