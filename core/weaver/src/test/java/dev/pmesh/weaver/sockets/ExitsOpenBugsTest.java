package dev.pmesh.weaver.sockets;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.enforcer.internal.audit.ExitNames;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What comes back from a peer or a file, with the bugs that are still open. */
@EnabledOnOs(OS.LINUX)
class ExitsOpenBugsTest {
  private static final String ADDRESS = "127.0.0.1";

  @AutoClose
  private final ServerSocketChannel cache =
      ServerSocketChannel.open().bind(new InetSocketAddress(InetAddresses.forString(ADDRESS), 0));

  private final int port = cache.socket().getLocalPort();
  private final String entry = "net:" + ADDRESS + ":" + port;
  @AutoClose private final GuardedProcess app;

  ExitsOpenBugsTest() throws Exception {
    Exits.forgetClosed();
    app = new GuardedProcess();
  }

  private Step call(String host) {
    return () -> {
      try (Socket client = new Socket(host, port);
          SocketChannel server = cache.accept()) {
        Sockets.own(server);
        server.socket().getOutputStream().write(1);
        client.getOutputStream().write(client.getInputStream().read());
      }
    };
  }

  private void observe() {
    app.mesh.apply(
        GuardedProcess.policy().replace("carrier: true", "carrier: true, observe: true"));
  }

  private void assertHasAFaith(Label label) {
    assertThat(app.mesh.policy().categories(label)).contains("religion");
  }

  @Test
  void oneServerHasOneMarkUnderItsNameAndItsAddress() throws Exception {
    app.mesh.apply(
        GuardedProcess.policy(entry, "matchmaking", "net:localhost:" + port, "matchmaking"));
    app.withFaith(call("localhost"));
    assertHasAFaith(app.labelAfter(call("localhost")));
    Label back = app.labelAfter(call(ADDRESS));
    assertHasAFaith(back);
  }

  @Test
  void whatAPeerGotWhileItPassedForStatelessComesBackLabelled() throws Exception {
    app.mesh.apply(GuardedProcess.policy(entry, "matchmaking" + GuardedProcess.STATELESS));
    app.withFaith(call(ADDRESS));
    app.mesh.apply(GuardedProcess.policy(entry, "matchmaking"));
    Label back = app.labelAfter(call(ADDRESS));
    assertHasAFaith(back);
  }

  @Test
  void whatAnObserverGaveAnUnlistedCommandComesBackLabelledToOneThatEnforces() throws Exception {
    Step read = () -> new ProcessBuilder("echo").start().getInputStream().read();
    observe();
    app.withFaith(() -> new ProcessBuilder("echo", FAITH).start().waitFor());
    assertHasAFaith(app.labelAfter(read));
    app.mesh.apply(GuardedProcess.policy());
    assertThat(app.labelAfter(() -> new ProcessBuilder("true").start().getInputStream().read()))
        .isEqualTo(Label.PUBLIC);
    Label back = app.labelAfter(read);
    assertHasAFaith(back);
  }

  @Test
  void theRecordOfAnObservedExitHoldsNoData(@TempDir Path dir) throws Exception {
    ExitNames.admit(dir + "/exports");
    Path folder = Files.createDirectory(dir.resolve("quaker"));
    Path exports = Files.createDirectory(dir.resolve("exports"));
    Path program = Files.createSymbolicLink(dir.resolve("quaker.sh"), Path.of("/bin/true"));
    InetAddress host = InetAddress.getByAddress("quaker.example", new byte[] {127, 0, 0, 1});
    observe();
    app.withFaith(() -> Files.writeString(folder.resolve("members"), "Ann"));
    app.withFaith(() -> Files.writeString(exports.resolve("members"), "Ann"));
    app.withFaith(() -> new ProcessBuilder(program.toString()).start().waitFor());
    app.withFaith(() -> new Socket(host, port).close());
    // Its record has such a place in its trail.
    app.labelAfter(
        () ->
            Files.writeString(
                exports.resolve("copy"), Files.readString(folder.resolve("members"))));
    app.closeEnforcer();

    assertThat(app.mesh.audit())
        .extracting(AuditEvent::destination)
        .containsOnly(
            "file:" + dir + "/(unlisted)",
            "file:" + exports + "/*",
            "process:(unlisted)",
            "net:(unlisted):" + port);
    assertThat(app.mesh.tallies().toString()).contains("process:(unlisted)");
    assertThat(app.mesh.audit() + " " + app.mesh.tallies()).doesNotContain("quaker");
  }
}
