package dev.pmesh.protocol.internal.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChoresTest {
  @Test
  void noFailureEndsATimer() throws InterruptedException {
    CountDownLatch turns = new CountDownLatch(4);
    Runnable chore =
        Chores.lasting(
            "A test's chore",
            () -> {
              turns.countDown();
              switch ((int) turns.getCount()) {
                case 3 -> throw new IllegalStateException("first");
                case 2 -> throw new IOException("second");
                case 1 -> throw new OutOfMemoryError("third");
                default -> {}
              }
            });
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try {
      var unused = timer.scheduleWithFixedDelay(chore, 0, 1, TimeUnit.MILLISECONDS);
      assertThat(turns.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      timer.shutdownNow();
    }
  }
}
