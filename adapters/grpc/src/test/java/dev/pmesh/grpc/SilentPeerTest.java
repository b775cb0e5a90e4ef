package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.Scope;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** An instance that is cut off resets no connection, so its callers must give it up themselves. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "only Linux has TCP_USER_TIMEOUT")
class SilentPeerTest extends MeshFixture {

  @Test
  void aSilentInstanceFailsItsCallAndLosesItsTurn() throws IOException {
    String near = rig.serve(matchmaking, Rig.answering(request -> "near")).get(0);
    String far = rig.serve(matchmaking, Rig.answering(request -> "far")).get(0);
    try (Link link = new Link(HostAndPort.fromString(far));
        Scope scope = profiles.enter("entry", religion)) {
      Channel channel =
          rig.open(MeshGrpc.channelBuilder(profiles, "matchmaking", List.of(near, link.address())));
      await()
          .pollInSameThread()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(answers(channel, 2)).contains("near", "far"));

      link.cut();
      // The nearer instance may rightly get several calls in a row.
      await().pollInSameThread().atMost(PATIENCE).until(() -> failsOrIsAnsweredNearby(channel));

      assertThat(answers(channel, 10)).containsOnly("near");
    }
  }

  private static boolean failsOrIsAnsweredNearby(Channel channel) {
    Rig.Inbox call = callWithNoDeadline(channel);
    await().pollDelay(Duration.ZERO).atMost(PATIENCE).until(call::ended);
    if (call.messages.isEmpty()) {
      assertThatThrownBy(call::join).hasMessageStartingWith("UNAVAILABLE");
      return true;
    }
    assertThat(call.messages).containsExactly("near");
    return false;
  }

  private static Rig.Inbox callWithNoDeadline(Channel channel) {
    Rig.Inbox inbox = new Rig.Inbox();
    ClientCalls.asyncUnaryCall(
        channel.newCall(Rig.UNARY, CallOptions.DEFAULT), "x".repeat(64 * Link.BUFFER), inbox);
    return inbox;
  }

  private static List<String> answers(Channel channel, int calls) {
    return Stream.generate(() -> Rig.call(channel, "who")).limit(calls).toList();
  }

  /**
   * Relays one connection until it is cut, and then takes nothing more and closes nothing. Dropping
   * packets would need root, but the kernel times bytes that a full peer leaves untaken alike.
   */
  private static final class Link implements AutoCloseable {
    static final int BUFFER = 4096;

    private final ServerSocket listener = new ServerSocket();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile boolean cut;

    Link(HostAndPort to) throws IOException {
      listener.setReceiveBufferSize(BUFFER);
      listener.bind(Rig.LOOPBACK);
      inBackground(
          () -> {
            Socket caller = listener.accept();
            Socket callee = new Socket(to.getHost(), to.getPort());
            sockets.addAll(List.of(caller, callee));
            inBackground(() -> relay(callee, caller));
            relay(caller, callee);
          });
    }

    String address() {
      return "127.0.0.1:" + listener.getLocalPort();
    }

    void cut() {
      cut = true;
    }

    private void relay(Socket from, Socket to) throws IOException {
      byte[] bytes = new byte[BUFFER];
      for (int n; (n = from.getInputStream().read(bytes)) >= 0 && !cut; ) {
        to.getOutputStream().write(bytes, 0, n);
      }
    }

    private static void inBackground(Io work) {
      new Thread(
              () -> {
                try {
                  work.run();
                } catch (IOException closed) {
                  // The test has ended.
                }
              })
          .start();
    }

    @Override
    public void close() throws IOException {
      listener.close();
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    private interface Io {
      void run() throws IOException;
    }
  }
}
