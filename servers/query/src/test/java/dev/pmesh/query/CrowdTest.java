package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many sessions that each keep within their limits, on a node with a heap of a known size. */
class CrowdTest {
  @Test
  void nodeTurnsStatementsDownBeforeItsHeapIsFull(@TempDir Path dir, @TempDir Path out)
      throws Exception {
    Path log = out.resolve("log");
    Path verdict = out.resolve("verdict");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx384m",
                "-cp",
                System.getProperty("java.class.path"),
                Crowd.class.getName(),
                dir.toString(),
                verdict.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(node.waitFor(5, TimeUnit.MINUTES)).isTrue();
    } finally {
      node.destroy();
    }
    assertThat(node.exitValue()).as(Files.readString(log)).isZero();
    assertThat(verdict).hasContent("turned down");
  }

  /** Adds sessions until one is turned down. It stops short of running out of memory. */
  static final class Crowd {
    private static final String STATEMENT = "SELECT '" + "x".repeat(100_000) + "'";
    private static final int STATEMENTS = 150;

    private Crowd() {}

    public static void main(String[] arguments) throws Exception {
      OnEngine.start(Path.of(arguments[0]));
      try {
        Files.writeString(Path.of(arguments[1]), fill());
      } finally {
        OnEngine.stop();
      }
    }

    private static String fill() throws IOException {
      try (RawClient wordy = new RawClient("visitor")) {
        wordy.query("VALUES (1)" + ",(1)".repeat(1_000_000));
        assertThat(wordy.types()).isEqualTo("EZ");
      }
      List<RawClient> clients = new ArrayList<>();
      Runtime heap = Runtime.getRuntime();
      do {
        RawClient client = new RawClient("visitor");
        clients.add(client);
        for (int i = 0; i < STATEMENTS; i++) {
          client.send('P', "s" + i, STATEMENT, (short) 0);
        }
        client.send('S');
        if (client.types().contains("E")) {
          return clients.size() > 1 ? afterwards(clients) : "even one session was turned down";
        }
        System.gc();
      } while (heap.totalMemory() - heap.freeMemory() < heap.maxMemory() * 3 / 4);
      return clients.size() + " sessions filled three quarters of the heap";
    }

    /** Small work goes on, a large message is turned down, and room comes back with a session. */
    private static String afterwards(List<RawClient> crowd) throws IOException {
      try (RawClient late = new RawClient("visitor")) {
        late.query("SELECT 1");
        assertThat(late.types()).isEqualTo("TDCZ");
      }
      assertThat(takesALargeMessage()).isFalse();
      try (RawClient late = new RawClient("visitor")) {
        late.query("SELECT '" + "x".repeat(8_000_000) + "'");
        assertThat(late.read().body()).contains("53200");
      }
      crowd.get(0).close();
      await().atMost(OnEngine.PATIENCE).until(Crowd::takesALargeMessage);
      return "turned down";
    }

    private static boolean takesALargeMessage() {
      try (RawClient client = new RawClient("visitor")) {
        client.query("SELECT length('" + "x".repeat(500_000) + "')");
        return client.types().equals("TDCZ");
      } catch (IOException cutOff) {
        return false;
      }
    }
  }
}
