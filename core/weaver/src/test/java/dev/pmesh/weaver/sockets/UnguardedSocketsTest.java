package dev.pmesh.weaver.sockets;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpServer;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousChannelGroup;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.CompletionHandler;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class UnguardedSocketsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String CURE = "Use MeshHttpClient";

  private final Listener matches = new Listener();
  private final Listener ads = new Listener();
  private final Listener unlisted = new Listener();
  private GuardedProcess app;

  UnguardedSocketsTest() throws IOException {}

  /** A server that keeps all that it is sent. */
  private static final class Listener implements Closeable {
    final ServerSocket socket = new ServerSocket(0, 50, LOOPBACK);
    final InetSocketAddress address =
        new InetSocketAddress(InetAddresses.forString("127.0.0.1"), socket.getLocalPort());
    final String name = "net:127.0.0.1:" + address.getPort();
    final ByteArrayOutputStream got = new ByteArrayOutputStream();

    Listener() throws IOException {
      new Thread(this::serve).start();
    }

    private void serve() {
      while (!socket.isClosed()) {
        try (Socket client = socket.accept()) {
          client.getInputStream().transferTo(got);
        } catch (IOException closed) {
          // By the client, or because the test is over.
        }
      }
    }

    void awaitOnly(String text) {
      await().until(() -> got.toString(UTF_8).equals(text));
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  /** An open connection. */
  private record Line(Sender sender, Closeable end) implements Closeable {
    interface Sender {
      void send(ByteBuffer bytes) throws Exception;
    }

    void send(String text) throws Exception {
      sender.send(ByteBuffer.wrap(text.getBytes(UTF_8)));
    }

    @Override
    public void close() throws IOException {
      end.close();
    }
  }

  enum Client {
    SOCKET,
    BLOCKING_CHANNEL,
    ASYNCHRONOUS_CHANNEL,
    NETTY_NIO,
    NETTY_EPOLL;

    private Line open(InetSocketAddress to) throws Exception {
      switch (this) {
        case SOCKET -> {
          Socket socket = new Socket(to.getAddress(), to.getPort());
          return new Line(
              bytes ->
                  socket.getOutputStream().write(bytes.array(), bytes.arrayOffset(), bytes.limit()),
              socket);
        }
        case BLOCKING_CHANNEL -> {
          SocketChannel channel = SocketChannel.open(to);
          return new Line(channel::write, channel);
        }
        case ASYNCHRONOUS_CHANNEL -> {
          AsynchronousSocketChannel channel = AsynchronousSocketChannel.open();
          channel.connect(to).get();
          return new Line(bytes -> channel.write(bytes).get(), channel);
        }
        default -> {
          return netty(to, this == NETTY_EPOLL);
        }
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static Line netty(InetSocketAddress to, boolean epoll) throws Exception {
      EventLoopGroup loop =
          new MultiThreadIoEventLoopGroup(
              1, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
      Closeable end = () -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
      try {
        Channel channel =
            new Bootstrap()
                .group(loop)
                .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(to)
                .sync()
                .channel();
        return new Line(
            bytes -> channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)).sync(),
            () -> {
              // A listener takes one caller at a time, and a loop that ends at once may leave this
              // open.
              channel.close().syncUninterruptibly();
              end.close();
            });
      } catch (Exception e) {
        end.close();
        throw e;
      }
    }
  }

  private void guard() throws Exception {
    app = new GuardedProcess(matches.name, "matchmaking", ads.name, "ads");
  }

  @AfterEach
  void stop() throws IOException {
    app.close();
    for (Listener listener : List.of(matches, ads, unlisted)) {
      listener.close();
    }
  }

  private static void assertDenied(GuardedProcess.Step step) {
    assertThat(FlowException.behind(catchThrowable(step::run))).isNotNull();
  }

  private static void assertRefusedWith(String cure, GuardedProcess.Step step) {
    assertThat(FlowException.behind(catchThrowable(step::run))).hasMessageContaining(cure);
  }

  @ParameterizedTest
  @EnumSource
  void onlyAListedAddressCanBeReached(Client client) throws Exception {
    guard();
    try (Line line = client.open(matches.address)) {
      app.withFaith(() -> line.send(FAITH));
      matches.awaitOnly(FAITH);
    }
    assertRefusedWith(CURE, () -> client.open(unlisted.address));
    assertThatThrownBy(() -> app.inPublic(() -> client.open(unlisted.address)))
        .hasMessageContainingAll(unlisted.name, "kind: sink");
  }

  @ParameterizedTest
  @EnumSource
  void aConnectionThatAnotherRequestOpenedIsCheckedForEachWrite(Client client) throws Exception {
    guard();
    try (Line line = client.open(ads.address)) {
      app.inPublic(() -> line.send("home"));
      assertDenied(() -> app.withFaith(() -> line.send(FAITH)));
    }
    ads.awaitOnly("home");
  }

  @ParameterizedTest
  @EnumSource
  void aConnectionOlderThanTheEnforcerTakesOnlyPublicData(Client client) throws Exception {
    try (Line line = client.open(unlisted.address)) {
      guard();
      app.inPublic(() -> line.send("home"));
      assertRefusedWith(CURE, () -> app.withFaith(() -> line.send(FAITH)));
    }
    unlisted.awaitOnly("home");
  }

  @ParameterizedTest
  @EnumSource
  void afterTheEnforcerHasClosedOnlyAProcessThatHeldNoDataSends(Client client) throws Exception {
    GuardedProcess.Step flush =
        () -> {
          try (Line line = client.open(ads.address)) {
            line.send("spans");
          }
        };
    guard();
    app.closeEnforcer();
    flush.run();
    ads.awaitOnly("spans");
    app.close();
    guard();
    app.withFaith(() -> {});
    app.closeEnforcer();
    assertThatThrownBy(flush::run).hasStackTraceContaining("The enforcer has closed");
  }

  /** On a thread of the channel's group, the JDK calls the handler from within the write. */
  @Test
  void aTighteningDoesNotWaitForACompletionHandler() throws Exception {
    guard();
    app.withFaith(() -> {});
    CompletableFuture<Void> handling = new CompletableFuture<>();
    CompletableFuture<Void> tightened = new CompletableFuture<>();
    AsynchronousChannelGroup group =
        AsynchronousChannelGroup.withFixedThreadPool(1, Executors.defaultThreadFactory());
    try (AsynchronousSocketChannel channel = AsynchronousSocketChannel.open(group)) {
      channel.connect(matches.address).get();
      channel.write(
          ByteBuffer.wrap(FAITH.getBytes(UTF_8)),
          true,
          new CompletionHandler<Integer, Boolean>() {
            @Override
            public void completed(Integer count, Boolean first) {
              if (first) {
                channel.write(ByteBuffer.wrap(FAITH.getBytes(UTF_8)), false, this);
              } else {
                handling.complete(null);
                tightened.join();
              }
            }

            @Override
            public void failed(Throwable failure, Boolean first) {
              handling.completeExceptionally(failure);
            }
          });
      await().until(handling::isDone);
      assertThat(handling).isCompleted();
      assertThat(app.mesh.applyAsync(GuardedProcess.policy(matches.name, "ads", ads.name, "ads")))
          .succeedsWithin(Duration.ofSeconds(20));
    } finally {
      tightened.complete(null);
      group.shutdownNow();
    }
    matches.awaitOnly(FAITH + FAITH);
  }

  @Test
  void aBlockingClientIsJudgedByItsZoneAndAnyOtherByAllThatTheProcessHeld() throws Exception {
    guard();
    app.withFaith(() -> {});
    app.inPublic(
        () -> {
          try (Line line = Client.SOCKET.open(ads.address)) {
            line.send("home");
          }
          assertRefusedWith("has held religion", () -> Client.NETTY_EPOLL.open(ads.address));
        });
    assertRefusedWith("has held religion", () -> Client.SOCKET.open(ads.address));
    ads.awaitOnly("home");
  }

  @Test
  void theJdksHttpClientPostsOnlyWhereTheDataMayGo() throws Exception {
    guard();
    HttpClient client = HttpClient.newHttpClient();
    Function<Listener, CompletableFuture<?>> post =
        to ->
            client.sendAsync(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + to.address.getPort()))
                    .POST(HttpRequest.BodyPublishers.ofString(FAITH))
                    .build(),
                HttpResponse.BodyHandlers.discarding());
    app.withFaith(
        () -> {
          CompletableFuture<?> allowed = post.apply(matches);
          await().until(() -> matches.got.toString(UTF_8).endsWith(FAITH));
          allowed.cancel(true);
          assertRefusedWith(CURE, () -> post.apply(unlisted).get());
          assertRefusedWith("MeshHttpClient", () -> post.apply(ads).get());
        });
    assertThat(ads.got.size() + unlisted.got.size()).isZero();
  }

  @Test
  void aTighteningReachesAConnectionThatIsOpen() throws Exception {
    guard();
    try (Line line = Client.SOCKET.open(matches.address)) {
      app.withFaith(() -> line.send("1"));
      app.mesh.apply(GuardedProcess.policy(matches.name, "ads"));
      assertThatThrownBy(() -> app.withFaith(() -> line.send("2")))
          .hasCauseInstanceOf(BlockedException.class);
    }
    matches.awaitOnly("1");
  }

  @Test
  void aDatagramGoesOnlyToAListedAddress() throws Exception {
    try (DatagramSocket receiver = new DatagramSocket(0, LOOPBACK);
        DatagramSocket sender = new DatagramSocket(0, LOOPBACK)) {
      app = new GuardedProcess("net:127.0.0.1:" + receiver.getLocalPort(), "ads");
      Function<String, DatagramPacket> packet =
          text ->
              new DatagramPacket(
                  text.getBytes(UTF_8), text.length(), receiver.getLocalSocketAddress());
      assertDenied(() -> app.withFaith(() -> sender.send(packet.apply(FAITH))));
      assertRefusedWith(
          CURE,
          () -> sender.send(new DatagramPacket(new byte[1], 1, sender.getLocalSocketAddress())));
      app.inPublic(() -> sender.send(packet.apply("home")));
      DatagramPacket first = new DatagramPacket(new byte[16], 16);
      receiver.receive(first);
      assertThat(new String(first.getData(), 0, first.getLength(), UTF_8)).isEqualTo("home");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theJdksHttpServerSendsNoForbiddenDataAfterItsScope(boolean listed) throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    int port = server.getAddress().getPort();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            try (Scope request = app.enforcer.enter("faith")) {
              exchange.getResponseBody().write(FAITH.getBytes(UTF_8));
            }
          }
        });
    server.createContext(
        "/after",
        exchange -> {
          try (exchange) {
            String text;
            try (Scope request = app.enforcer.enter(exchange.getRequestURI().getQuery())) {
              text = request.zone().label().equals(Label.PUBLIC) ? "home" : FAITH;
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
          }
        });
    app =
        new GuardedProcess(
            "port:" + (listed ? port : 1),
            "matchmaking" + STATELESS,
            "net:*",
            "matchmaking" + STATELESS);
    server.start();
    try {
      assertThat(get(port, "/").contains(FAITH)).isEqualTo(listed);
      assertThat(get(port, "/after?faith").contains(FAITH)).isEqualTo(listed);
      assertThat(get(port, "/after?home")).contains("home");
    } finally {
      server.stop(0);
    }
  }

  private static String get(int port, String path) throws IOException {
    try (Socket caller = new Socket(LOOPBACK, port)) {
      String request = "GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n";
      caller.getOutputStream().write(request.getBytes(UTF_8));
      return new String(caller.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBareServerRepliesWithDataOnlyIfItsPortIsListed(boolean listed) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
        Socket caller = new Socket(LOOPBACK, server.getLocalPort())) {
      app = new GuardedProcess("port:" + (listed ? server.getLocalPort() : 1), "matchmaking");
      try (Socket accepted = server.accept()) {
        OutputStream reply = accepted.getOutputStream();
        // On a thread that has never been in a zone, which this one has in earlier tests.
        Thread probe = new Thread(() -> new PrintStream(reply, true, UTF_8).print("healthy "));
        probe.start();
        probe.join();
        Throwable failure =
            catchThrowable(() -> app.withFaith(() -> reply.write(FAITH.getBytes(UTF_8))));
        assertThat(failure == null).isEqualTo(listed);
      }
      assertThat(caller.getInputStream()).hasContent(listed ? "healthy " + FAITH : "healthy ");
    }
  }
}
