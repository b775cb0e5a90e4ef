package dev.pmesh.weaver.tracing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Reflected;
import dev.pmesh.weaver.sockets.Outbound;
import dev.pmesh.weaver.sockets.Wire;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one OTLP exporter. Its own threads write to them, but only its batches, so each
 * write answers for the batches under way and not for all that the process has held.
 */
final class CollectorSockets extends SocketFactory {
  private static final Map<Object, CollectorSockets> BY_CLIENT =
      new MapMaker().weakKeys().makeMap();

  private final List<Batch> underWay = new CopyOnWriteArrayList<>();

  /** Whether the client was ever given something else, such as metrics, whose label is unknown. */
  private volatile boolean sendsMore;

  /**
   * Called before an exporter hands a request to its OkHttp client.
   *
   * @throws FlowException if the batch may not go, which spares the client its retries
   */
  static void beforeSend(Object client, Object url) {
    CollectorSockets sockets = BY_CLIENT.computeIfAbsent(client, first -> new CollectorSockets());
    Batch batch = Batch.current();
    if (batch == null) {
      sockets.sendsMore = Exits.everGuarded();
      return;
    }
    var to =
        new InetSocketAddress(
            (String) Reflected.call(url, "host"), (int) Reflected.call(url, "port"));
    try {
      new Outbound(to, true).beforeConnect(true);
    } catch (ConnectException denied) {
      throw requireNonNull(FlowException.behind(denied));
    }
    sockets.underWay.removeIf(Batch::isOver);
    sockets.underWay.add(batch);
    Reflected.set(client, "socketFactory", sockets);
  }

  private Scope writing() {
    Gate gate = requireNonNull(Exits.lastGate());
    Label label =
        underWay.stream()
            .map(Batch::label)
            .reduce(sendsMore ? gate.everHeld() : Label.PUBLIC, Label::join);
    return gate.open(label, Spans.ORIGIN, null).bind();
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress to, int timeout) throws IOException {
        try (Scope batches = writing()) {
          super.connect(to, timeout);
        }
        Sockets.know(Reflected.implOf(this), forBatches(new Outbound(to, true)));
      }
    };
  }

  // OkHttp does not use the other forms.

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort)
      throws IOException {
    return new Socket(host, port, local, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
      throws IOException {
    return new Socket(host, port, local, localPort);
  }

  private Wire forBatches(Outbound collector) {
    return new Wire() {
      @Override
      public @Nullable Runnable beforeWrite(Closeable socket, boolean blocking) throws IOException {
        try (Scope batches = writing()) {
          return collector.beforeWrite(socket, blocking);
        }
      }

      @Override
      public void afterRead(Closeable socket, boolean blocking) throws IOException {
        collector.afterRead(socket, blocking);
      }
    };
  }
}
