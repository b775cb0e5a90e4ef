package dev.pmesh.weaver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.testkit.contract.GuardedProcess;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A name that is looked up leaves the process. */
@Timeout(240)
class LookupsTest {
  /** It has a JVM of its own, in which a file stands for the name servers. */
  static final class Service {
    public static void main(String[] args) throws Exception {
      System.setProperty("jdk.net.hosts.file", args[0]);
      try (var app = new GuardedProcess("net:cache.test:6379", "matchmaking")) {
        List<Boolean> found = new ArrayList<>();
        app.inPublic(() -> found.add(isFound("quaker.test")));
        app.withFaith(() -> found.add(isFound("quaker.test")));
        app.withFaith(() -> found.add(isFound("cache.test")));
        app.mesh.apply(GuardedProcess.policy("net:resolver", "matchmaking"));
        app.withFaith(() -> found.add(isFound("quaker.test")));
        app.withFaith(() -> Runtime.getRuntime().halt(found.equals(EXPECTED) ? 0 : 7));
      }
    }

    private static boolean isFound(String host) {
      try {
        return InetAddress.getByName(host).isLoopbackAddress();
      } catch (UnknownHostException refused) {
        return false;
      }
    }
  }

  private static final List<Boolean> EXPECTED = List.of(true, false, true, true);

  @Test
  void codeThatHoldsDataLooksUpOnlyWhatIsListed(@TempDir Path dir) throws Exception {
    Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.1 quaker.test cache.test\n");
    Process service =
        GuardedProcess.jvm(Service.class, "" + hosts).redirectErrorStream(true).start();
    String output = new String(service.getInputStream().readAllBytes(), UTF_8);
    assertThat(service.waitFor()).as(output).isZero();
  }
}
