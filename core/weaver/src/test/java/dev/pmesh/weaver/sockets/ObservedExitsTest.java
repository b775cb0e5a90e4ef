package dev.pmesh.weaver.sockets;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.enforcer.internal.audit.ExitNames;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exits that the policy does not list, of a service that only observes. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ObservedExitsTest {
  private static final InetAddress HOST = InetAddresses.forString("127.0.0.1");

  @AutoClose
  private final ServerSocketChannel cache =
      ServerSocketChannel.open().bind(new InetSocketAddress(HOST, 0));

  @AutoClose private final GuardedProcess app;
  private final Path dir;
  private final String enforcing;

  private record Exit(String name, Step send, Step read) {}

  ObservedExitsTest(@TempDir Path dir) throws Exception {
    Exits.forgetClosed();
    this.dir = dir;
    ExitNames.admit(dir.toString());
    app = new GuardedProcess();
    enforcing = GuardedProcess.policy("file:" + dir + "/ads", "ads");
    app.mesh.apply(enforcing.replace("carrier: true", "carrier: true, observe: true"));
  }

  private Exit exit(String scheme) {
    Path file = dir.resolve("export");
    return switch (scheme) {
      case "file" ->
          new Exit(
              "file:" + dir + "/*",
              () -> Files.writeString(file, FAITH),
              () -> assertThat(Files.readString(file)).isEqualTo(FAITH));
      case "process" ->
          new Exit(
              "process:echo",
              () -> new ProcessBuilder("echo", FAITH).start().waitFor(),
              () -> new ProcessBuilder("echo").start().getInputStream().read());
      default -> new Exit("net:127.0.0.1:" + cache.socket().getLocalPort(), this::call, this::call);
    };
  }

  private void call() throws IOException {
    try (Socket socket = new Socket(HOST, cache.socket().getLocalPort());
        SocketChannel other = cache.accept()) {
      Sockets.own(other);
      socket.getOutputStream().write(7);
      other.socket().getOutputStream().write(other.socket().getInputStream().read());
      assertThat(socket.getInputStream().read()).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "process", "net"})
  void dataGetsThereAndComesBackWithItsLabelUntilTheServiceEnforces(String scheme)
      throws Exception {
    Exit exit = exit(scheme);
    app.withFaith(exit.send);
    assertThat(app.mesh.audit())
        .isNotEmpty()
        .allMatch(
            event ->
                event.kind() == AuditEvent.Kind.OBSERVED && event.destination().equals(exit.name));
    assertThat(app.labelAfter(exit.read)).isEqualTo(app.mesh.label("religion"));

    app.mesh.apply(enforcing);
    assertThatThrownBy(() -> app.withFaith(exit.send)).hasCauseInstanceOf(FlowException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "process", "net"})
  void itTakesTheAuditAndALease(String scheme) throws Exception {
    Step send = exit(scheme).send;
    app.mesh.failAudit();
    assertThatThrownBy(() -> app.withFaith(send)).hasCauseInstanceOf(RefusedException.class);
    app.mesh.restoreAudit();
    app.withFaith(
        () -> {
          send.run();
          app.mesh.dropLeases();
          assertThatThrownBy(send::run).hasCauseInstanceOf(RefusedException.class);
        });
  }

  @Test
  void aListedExitStillEnforcesAlsoAgainstARouteWithNoSource() throws Exception {
    Step toAds = () -> Files.writeString(dir.resolve("ads"), "text");
    app.inPublic(toAds);
    assertThatThrownBy(() -> app.withFaith(toAds)).hasCauseInstanceOf(BlockedException.class);
    Label label =
        app.labelAfter(
            () -> {
              app.enforcer.enter("unknown").close();
              assertThatThrownBy(toAds::run).hasCauseInstanceOf(BlockedException.class);
            });
    assertThat(label).isEqualTo(app.mesh.label("religion", "city"));
  }

  @Test
  void aValueCanBeSealedAndOpenedInNoZone() throws Exception {
    app.withFaith(() -> {});
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      Sealed<String> sealed = Sealed.of(FAITH);
      assertThat(sealed.label()).isEqualTo(app.mesh.label("religion"));
      assertThat(sealed.open()).isEqualTo(FAITH);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplyThatIsReadOutsideARequestMayBeForAny(boolean inRequest) throws Exception {
    app.withFaith(this::call);
    if (inRequest) {
      app.labelAfter(this::call);
    } else {
      try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
        // As any use of an adapter does, this binds the zone that all such work shares.
        assertThat(app.enforcer.gate().zone()).isNotNull();
        call();
      }
    }
    assertThat(app.labelAfter(() -> {}).covers(app.mesh.label("religion"))).isEqualTo(!inRequest);
  }
}
