package dev.pmesh.sidecar.program;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.HandOver;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection with the program. */
public final class Line {
  private static final Logger log = LoggerFactory.getLogger(Line.class);

  private final Socket socket;
  private final InputStream input;

  Line(Socket socket) throws IOException {
    this.socket = socket;
    this.input = new BufferedInputStream(socket.getInputStream());
    socket.setTcpNoDelay(true);
  }

  /** Connects to a port of loopback, if the owner listens there. */
  public static Line to(int port, Owner owner) throws IOException {
    InetSocketAddress address = Door.loopback(port);
    Socket socket = new Socket(address.getAddress(), port);
    try {
      owner.requireReached(address, (InetSocketAddress) socket.getLocalSocketAddress());
      return new Line(socket);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  public InputStream input() {
    return input;
  }

  /** Waits for the next bytes, and leaves them unread. There are fewer only at the end. */
  public String peek(int count) throws IOException {
    input.mark(count);
    byte[] next = input.readNBytes(count);
    input.reset();
    return new String(next, StandardCharsets.ISO_8859_1);
  }

  /** Whether the program has closed its side. It asks the kernel, and does not wait. */
  public boolean hasEnded() {
    return SocketFacts.hasEnded(
        (InetSocketAddress) socket.getLocalSocketAddress(),
        (InetSocketAddress) socket.getRemoteSocketAddress());
  }

  /** For writing what has no label. */
  public Socket socket() {
    return socket;
  }

  /**
   * Writes bytes that have a zone's label.
   *
   * @throws FlowException if the program may not have them
   */
  public void handOver(Link program, Zone zone, ByteBuffer bytes) throws IOException {
    handOver(program, zone, bytes, null);
  }

  /** The same for a message that is read only when whole, with a check before its last byte. */
  public void handOver(Link program, Zone zone, ByteBuffer bytes, @Nullable Runnable lastCheck)
      throws IOException {
    HandOver handOver = program.exit().begin(zone, zone.label(), stuck -> cut()).orThrow();
    try (handOver) {
      if (lastCheck != null) {
        write(bytes.duplicate().limit(bytes.limit() - 1));
        lastCheck.run();
        bytes.position(bytes.limit() - 1);
      }
      write(bytes);
    } catch (IOException e) {
      handOver.require();
      throw e;
    }
  }

  /** Writes bytes that depend on no member's data. */
  public void write(ByteBuffer bytes) throws IOException {
    socket
        .getOutputStream()
        .write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }

  public void cut() {
    try {
      socket.close();
    } catch (IOException e) {
      log.debug("Closing a connection failed", e);
    }
  }
}
