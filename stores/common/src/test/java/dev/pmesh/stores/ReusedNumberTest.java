package dev.pmesh.stores;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Its program has a PID namespace of its own, where it can choose the next process's number. */
class ReusedNumberTest {
  private static final Path LAST_NUMBER = Path.of("/proc/sys/kernel/ns_last_pid");

  @Test
  void closingAnEndedNodeNeitherAwaitsNorEndsTheProcessThatGotItsNumber(@TempDir Path dir)
      throws Exception {
    assumeTrue(inNamespace("test", "-w", "" + LAST_NUMBER).waitFor() == 0, "not root");
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");

    Process program = inNamespace(java, "-cp", classPath, Program.class.getName(), "" + dir);

    try {
      assertThat(program.waitFor(2, TimeUnit.MINUTES)).as("closed").isTrue();
      assertThat(new String(program.getInputStream().readAllBytes(), UTF_8))
          .contains("the stranger lives: true");
    } finally {
      program.destroyForcibly();
    }
  }

  private static Process inNamespace(String... command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder("unshare", "--pid", "--kill-child", "--mount-proc");
    builder.command().addAll(List.of(command));
    return builder.redirectErrorStream(true).start();
  }

  static final class Program {
    private Program() {}

    public static void main(String[] args) throws Exception {
      while (true) {
        Child ended = Child.start(new Launch("ended", List.of("sleep", "0.1"), Path.of(args[0])));
        var unused = ended.exitCode();
        Files.writeString(LAST_NUMBER, "" + (ended.pid() - 1));
        Process stranger = new ProcessBuilder("sleep", "600").start();
        // A new thread of this JVM can take the number first.
        if (stranger.pid() == ended.pid()) {
          ended.close();
          System.out.println("the stranger lives: " + stranger.isAlive());
          return;
        }
      }
    }
  }
}
