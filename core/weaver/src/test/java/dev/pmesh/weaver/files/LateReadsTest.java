package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.file.StandardOpenOption.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An asynchronous read that waits for its thread while the file is written. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class LateReadsTest {
  private static Label afterARead(GuardedProcess app, Path file, Step write) throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    Semaphore written = new Semaphore(0);
    pool.execute(written::acquireUninterruptibly);
    try (var channel = AsynchronousFileChannel.open(file, Set.of(READ), pool)) {
      return app.labelAfter(
          () -> {
            var read = channel.read(ByteBuffer.allocate(16), 0);
            try (Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
              write.run();
            } finally {
              written.release();
            }
            assertThat(read.get()).isEqualTo(FAITH.length());
          });
    } finally {
      pool.shutdown();
    }
  }

  @Test
  void hasTheLabelOfWhatItRead(@TempDir Path dir) throws Exception {
    try (var app = new GuardedProcess("file:" + dir + "/*", "matchmaking" + STATELESS)) {
      Path file = Files.createFile(dir.resolve("notes"));
      assertThat(afterARead(app, file, () -> app.inPublic(() -> Files.writeString(file, "hiking"))))
          .isEqualTo(Label.PUBLIC);
      assertThat(afterARead(app, file, () -> app.withFaith(() -> Files.writeString(file, FAITH))))
          .isEqualTo(app.mesh.label("religion"));
    }
  }
}
