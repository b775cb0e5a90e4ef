package dev.pmesh.exits;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.deadlines.Watchdog;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A process that writes one record to a pipe, under a lease that is renewed only while it runs.
 * Arguments: the pipe, and a file to create once the write has returned.
 */
public final class FrozenWriter {
  static final Duration TERM = Duration.ofSeconds(4);

  private FrozenWriter() {}

  public static void main(String[] args) throws Exception {
    String policy =
        """
        purposes: [analytics]
        categories:
          religion: {owner: privacy, allow: [analytics]}
        destinations:
          writer: {kind: service, carrier: true}
          export: {kind: sink, purposes: [analytics]}
        sources:
          entry: [religion]
        """;
    try (TestMesh mesh = TestMesh.start(policy, TERM);
        FileSink sink = FileSink.open(mesh.enforcer("writer"), "export", Path.of(args[0]));
        Scope scope = mesh.enforcer("writer").enter("entry")) {
      // Short writes that come and go must not disarm the timer that they share with the long one.
      Path other = Path.of(args[1] + ".other");
      Thread neighbour = new Thread(scope.zone().wrap(() -> writeUntilInterrupted(mesh, other)));
      neighbour.start();
      Pipe.writePadded(sink, "faith");
      neighbour.interrupt();
      neighbour.join();
      // So many that their timer stays armed between them. It must not stay so for good.
      try (FileSink burst = FileSink.open(mesh.enforcer("writer"), "export", other)) {
        for (int i = 0; i < 200_000; i++) {
          Denial.requireNone(burst.tryAppend(new byte[] {'\n'}));
        }
      }
      awaitTheWatchdogsNextTicks();
      Files.createFile(Path.of(args[1]));
      Thread.sleep(Duration.ofMinutes(2).toMillis());
    }
  }

  /** Its thread works in the order of due times, so it has then had its turn to disarm. */
  private static void awaitTheWatchdogsNextTicks() throws Exception {
    Field thread = Watchdog.class.getDeclaredField("THREAD");
    thread.setAccessible(true);
    var watchdog = (ScheduledExecutorService) thread.get(null);
    for (int tick = 0; tick < 3; tick++) {
      watchdog.schedule(() -> {}, 10, TimeUnit.MILLISECONDS).get();
    }
  }

  private static void writeUntilInterrupted(TestMesh mesh, Path file) {
    try (FileSink sink = FileSink.open(mesh.enforcer("writer"), "export", file)) {
      while (!Thread.interrupted()) {
        sink.writeLine("short");
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
