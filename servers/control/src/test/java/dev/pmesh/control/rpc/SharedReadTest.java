package dev.pmesh.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SharedReadTest {
  private static final int CALLERS = 16;
  private static final int ROUNDS = 20;

  @Test
  void callersShareReadsButNeverOneThatBeganBeforeThem() throws Exception {
    AtomicLong reads = new AtomicLong();
    SharedRead<Ledger> shared =
        new SharedRead<>(
            () ->
                new Ledger(
                    RootState.newBuilder()
                        .setFormat(Ledger.FORMAT)
                        .setLineage(reads.incrementAndGet())
                        .build()),
            Duration.ofMillis(50));
    Callable<Boolean> caller =
        () -> {
          boolean fresh = true;
          for (int i = 0; i < ROUNDS; i++) {
            long before = reads.get();
            fresh &= shared.get().view().lineage() > before;
          }
          return fresh;
        };
    ExecutorService pool = Executors.newFixedThreadPool(CALLERS);
    try {
      for (Future<Boolean> fresh : pool.invokeAll(Collections.nCopies(CALLERS, caller))) {
        assertThat(fresh.get()).isTrue();
      }
    } finally {
      pool.shutdown();
    }
    assertThat(reads.get()).isLessThan(CALLERS * ROUNDS);
  }

  @Test
  void aFailedReadFailsItsCallers() {
    SharedRead<Ledger> shared =
        new SharedRead<>(
            () -> {
              throw new IOException("no leader");
            },
            Duration.ZERO);
    assertThatThrownBy(shared::get).isInstanceOf(IOException.class).hasMessage("no leader");
  }
}
