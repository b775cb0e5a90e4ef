package dev.pmesh.weaver.sockets;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes back from a peer with no enforcer, which may have kept what it was sent. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class RepliesTest {
  private static final InetAddress HOST = InetAddresses.forString("127.0.0.1");

  @AutoClose
  private final ServerSocketChannel cache =
      ServerSocketChannel.open().bind(new InetSocketAddress(HOST, 0));

  private final InetSocketAddress address = (InetSocketAddress) cache.getLocalAddress();
  @AutoClose private GuardedProcess app;

  RepliesTest() throws IOException {
    Exits.forgetClosed();
    new Thread(this::greetEveryone).start();
  }

  /** It stands for another program, so its own side is not guarded. */
  private void greetEveryone() {
    while (cache.isOpen()) {
      try (SocketChannel caller = cache.accept()) {
        Sockets.own(caller);
        caller.write(ByteBuffer.allocate(1));
        caller.socket().getInputStream().readAllBytes();
      } catch (IOException closed) {
        // By the caller, or because the test is over.
      }
    }
  }

  enum Client {
    SOCKET,
    CHANNEL,
    CHANNELS_SOCKET,
    ASYNCHRONOUS_CHANNEL,
    NETTY_NIO,
    NETTY_EPOLL
  }

  private void read(Client client) throws Exception {
    switch (client) {
      case SOCKET, CHANNELS_SOCKET -> {
        try (Socket socket =
            client == Client.SOCKET
                ? new Socket(HOST, address.getPort())
                : SocketChannel.open(address).socket()) {
          assertThat(socket.getInputStream().read()).isZero();
        }
      }
      case CHANNEL -> {
        try (SocketChannel channel = SocketChannel.open(address)) {
          assertThat(channel.read(ByteBuffer.allocate(1))).isOne();
        }
      }
      case ASYNCHRONOUS_CHANNEL -> {
        try (var channel = AsynchronousSocketChannel.open()) {
          channel.connect(address).get();
          assertThat(channel.read(ByteBuffer.allocate(1)).get()).isOne();
        }
      }
      case NETTY_NIO, NETTY_EPOLL -> readWithNetty(client == Client.NETTY_EPOLL);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // They have been waited for.
  private void readWithNetty(boolean epoll) throws InterruptedException {
    EventLoopGroup loop =
        new MultiThreadIoEventLoopGroup(
            1, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    CountDownLatch arrived = new CountDownLatch(1);
    var handler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
            arrived.countDown();
          }
        };
    try {
      var channel =
          new Bootstrap()
              .group(loop)
              .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
              .handler(handler)
              .connect(address)
              .sync()
              .channel();
      arrived.await();
      // The server takes one caller at a time, and a loop that ends at once may leave this open.
      channel.close().sync();
    } finally {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private void storeAFaith() throws Exception {
    app.withFaith(
        () -> {
          try (Socket socket = new Socket(HOST, address.getPort())) {
            socket.getOutputStream().write(FAITH.getBytes(UTF_8));
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aReplyIsPublicUntilItsPeerHasBeenSentData(Client client) throws Exception {
    app = new GuardedProcess("net:127.0.0.1:" + address.getPort(), "matchmaking");
    assertThat(app.labelAfter(() -> read(client))).isEqualTo(Label.PUBLIC);
    storeAFaith();
    assertThat(app.labelAfter(() -> read(client))).isEqualTo(app.enforcer.label("religion"));
    boolean forAnyRequest = client.compareTo(Client.ASYNCHRONOUS_CHANNEL) >= 0;
    assertThat(app.labelAfter(() -> {}).equals(Label.PUBLIC)).isNotEqualTo(forAnyRequest);
  }

  @Test
  void aRequestThatAsksNoPeerAfterAClientsThreadHasReadFromOne() throws Exception {
    app = new GuardedProcess("net:127.0.0.1:" + address.getPort(), "matchmaking");
    storeAFaith();
    app.labelAfter(() -> read(Client.NETTY_NIO));
    Label later = app.labelAfter(() -> {});
    ExpectedFailure.of("reply-raises-process", () -> assertThat(later).isEqualTo(Label.PUBLIC));
  }

  @ParameterizedTest
  @EnumSource(names = {"SOCKET", "NETTY_EPOLL"})
  void aStatelessPeersStaysPublic(Client client) throws Exception {
    app = new GuardedProcess("net:127.0.0.1:" + address.getPort(), "matchmaking" + STATELESS);
    storeAFaith();
    assertThat(app.labelAfter(() -> read(client))).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aPortsCallersMayBringBackWhatTheyGot() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, HOST);
        Socket caller = new Socket(HOST, server.getLocalPort())) {
      caller.getOutputStream().write(new byte[2]);
      app = new GuardedProcess("port:" + server.getLocalPort(), "matchmaking");
      try (Socket accepted = server.accept()) {
        assertRemembers(() -> accepted.getOutputStream().write(1), accepted.getInputStream()::read);
      }
    }
  }

  @Test
  void soMayTheSenderOfADatagram() throws Exception {
    try (var peer = new DatagramSocket(0, HOST);
        var own = new DatagramSocket(0, HOST)) {
      for (int i = 0; i < 2; i++) {
        peer.send(new DatagramPacket(new byte[1], 1, own.getLocalSocketAddress()));
      }
      app = new GuardedProcess("net:127.0.0.1:" + peer.getLocalPort(), "matchmaking");
      assertRemembers(
          () -> own.send(new DatagramPacket(new byte[1], 1, peer.getLocalSocketAddress())),
          () -> own.receive(new DatagramPacket(new byte[1], 1)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"output", "status"})
  void andALaterRunOfACommand(String way) throws Exception {
    app = new GuardedProcess("process:echo", "matchmaking");
    ProcessBuilder echo = new ProcessBuilder("echo");
    assertRemembers(
        () -> new ProcessBuilder("echo", FAITH).start().waitFor(),
        way.equals("output")
            ? () -> echo.start().getInputStream().read()
            : () -> echo.start().waitFor());
  }

  /** The first run waits at a named pipe, which is its memory, for what the second is given. */
  @ParameterizedTest
  @ValueSource(strings = {"pipeline", "file", "pipeline to a file"})
  void andARunThatBeganBeforeItsCommandWasSentAnything(String way, @TempDir Path dir)
      throws Exception {
    String memory = dir.resolve("memory").toString();
    assertThat(new ProcessBuilder("mkfifo", memory).start().waitFor()).isZero();
    Path file = dir.resolve("output");
    String use = "matchmaking";
    app =
        new GuardedProcess("process:sh", use, "process:cat", use + STATELESS, "file:" + file, use);
    Step[] read = new Step[1];
    assertThat(app.labelAfter(() -> read[0] = start(way, file, "cat " + memory)))
        .isEqualTo(Label.PUBLIC);

    app.withFaith(
        () -> new ProcessBuilder("sh", "-c", "echo " + FAITH + " > " + memory).start().waitFor());
    assertThat(app.mesh.policy().categories(app.labelAfter(read[0]))).contains("religion");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pipeline", "file", "pipeline to a file"})
  void aStatelessCommandPassesOnOnlyWhatItWasGiven(String way, @TempDir Path dir) throws Exception {
    Path file = dir.resolve("output");
    String use = "matchmaking" + STATELESS;
    app = new GuardedProcess("process:sh", use, "file:" + file, "ads");
    Files.writeString(file, "home");
    // A child has no enforcer, so its file is also judged by its place.
    Label ofThePlace = app.mesh.policy().label(List.of(), List.of("ads"));
    assertThat(app.labelAfter(() -> start(way, file, "echo " + FAITH).run()))
        .isEqualTo(way.endsWith("file") ? ofThePlace : Label.PUBLIC);

    app.mesh.apply(GuardedProcess.policy("process:sh", "matchmaking", "file:" + file, "ads"));
    assertThatThrownBy(() -> app.inPublic(() -> start(way, file, "echo")))
        .hasMessageContainingAll("process:sh", "stateless: true")
        .hasCauseInstanceOf(BlockedException.class);
  }

  /** Its input stands for what the command has come to remember from another run. */
  @ParameterizedTest
  @CsvSource({
    "process:cat, matchmaking, false",
    "process:other, matchmaking, true",
    "process:cat, ads, false",
    "process:cat, ads, true"
  })
  void aRunningChildFollowsItsEntry(
      String listed, String fileUse, boolean cutOff, @TempDir Path dir) throws Exception {
    Path file = dir.resolve("output");
    app = new GuardedProcess(listed, "matchmaking" + STATELESS, "file:" + file, fileUse);
    Process child = new ProcessBuilder("cat").redirectOutput(file.toFile()).start();
    ProcessHandle handle = ProcessHandle.of(child.pid()).orElseThrow();
    if (cutOff) {
      app.mesh.dropLeases();
    }
    app.mesh.apply(GuardedProcess.policy("process:cat", "matchmaking", "file:" + file, fileUse));
    recall(child);
    var end = handle.onExit();
    if (cutOff) {
      await().pollInSameThread().forever().until(() -> ProcessHandle.of(child.pid()).isEmpty());
      assertThat(file).isEmptyFile();
      assertThat(handle.isAlive()).isTrue();
      assertThat(end).isNotDone();
      app.mesh.restoreLeases();
    }

    boolean allowed = fileUse.equals("matchmaking");
    assertThat(end.get().isAlive()).isFalse();
    assertThat(GuardedProcess.contentOf(file)).isEqualTo(allowed ? FAITH : "");
    assertThat(child.waitFor()).isEqualTo(allowed ? 0 : 137);
    if (allowed) {
      assertThat(app.mesh.policy().categories(app.labelAfter(() -> Files.readAllBytes(file))))
          .contains("religion");
    }
  }

  @Test
  void aChildThatOutlivesItsEnforcerWritesNoMore(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("output");
    app = new GuardedProcess();
    Process child = new ProcessBuilder("cat").redirectOutput(file.toFile()).start();
    app.closeEnforcer();
    recall(child);
    assertThat(child.waitFor()).isEqualTo(137);
    assertThat(file).isEmptyFile();
  }

  @Test
  void relayedOutputIsWholeAtTheEndAndOffspringMayAddToIt(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("output");
    app = new GuardedProcess();
    List<Process> children =
        ProcessBuilder.startPipeline(
            List.of(
                new ProcessBuilder("yes"),
                new ProcessBuilder("head", "-c", "3000000").redirectOutput(file.toFile())));
    assertThat(children.get(1).waitFor()).isZero();
    assertThat(file).hasSize(3_000_000);
    assertThat(children.get(0).waitFor()).isNotIn(0, 137);

    String script = "mkfifo go; (cat go; echo late) & echo early";
    ProcessBuilder parent = new ProcessBuilder("sh", "-c", script).directory(dir.toFile());
    assertThat(parent.redirectOutput(file.toFile()).start().waitFor()).isZero();
    assertThat(file).hasContent("early");
    Files.writeString(dir.resolve("go"), "");
    await().pollInSameThread().untilAsserted(() -> assertThat(file).hasContent("early\nlate"));
  }

  private static void recall(Process child) throws IOException {
    try (var input = child.getOutputStream()) {
      input.write(FAITH.getBytes(UTF_8));
    }
  }

  /** Gives the step that reads the script's output. */
  private static Step start(String way, Path file, String script) throws IOException {
    var first = new ProcessBuilder("sh", "-c", script);
    var all =
        way.startsWith("pipeline") ? List.of(first, new ProcessBuilder("cat")) : List.of(first);
    if (way.endsWith("file")) {
      Iterables.getLast(all).redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()));
    }
    Process last = Iterables.getLast(ProcessBuilder.startPipeline(all));
    return () -> {
      // Not by its status, which has a label of its own.
      last.toHandle().onExit().get();
      byte[] output =
          way.endsWith("file") ? Files.readAllBytes(file) : last.getInputStream().readAllBytes();
      assertThat(output).asString().contains(FAITH);
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"process:echo", "process:other"})
  void whatIsReadWithNoLeaseGetsItsLabelWithTheNext(String stateless) throws Exception {
    app = new GuardedProcess(stateless, "matchmaking" + STATELESS);
    Process echo = new ProcessBuilder("echo", "home").start();
    Step cutOff =
        () -> {
          app.mesh.dropLeases();
          assertThat(echo.getInputStream().read()).isPositive();
        };
    Label unchanged =
        app.labelAfter(
            () -> {
              cutOff.run();
              app.mesh.restoreLeases();
            });
    assertThat(unchanged).isEqualTo(Label.PUBLIC);

    Label changed =
        app.labelAfter(
            () -> {
              cutOff.run();
              app.mesh.apply(GuardedProcess.policy("process:echo", "matchmaking"));
              app.mesh.restoreLeases();
            });
    assertThat(app.mesh.policy().categories(changed)).contains("religion");
  }

  private void assertRemembers(Step send, Step read) throws Exception {
    assertThat(app.labelAfter(read)).isEqualTo(Label.PUBLIC);
    app.withFaith(send);
    assertThat(app.labelAfter(read)).isEqualTo(app.enforcer.label("religion"));
  }
}
