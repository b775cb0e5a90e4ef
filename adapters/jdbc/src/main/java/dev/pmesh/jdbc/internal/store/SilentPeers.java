package dev.pmesh.jdbc.internal.store;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes sockets whose peer has gone silent while bytes were on their way. Linux sends no
 * keep-alive probes then, and tries again for a quarter of an hour. {@code TCP_USER_TIMEOUT} would
 * also cut a server that is alive and not reading, as when a large batch waits for a lock.
 */
public final class SilentPeers {
  private static final Logger log = LoggerFactory.getLogger(SilentPeers.class);
  private static final int SILENCE_MILLIS = 10_000;

  /** More time than an answer to the last try needs. */
  private static final int ANSWER_MILLIS = 500;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Places in struct tcp_info, and in struct sockaddr_in and sockaddr_in6.
  private static final int RETRANSMITS = 2;
  private static final int PROBES = 3;
  private static final int LAST_DATA_SENT = 44;
  private static final int LAST_ACK_RECEIVED = 56;
  private static final int PORT = 2;
  private static final int IPV4_ADDRESS = 4;
  private static final int IPV6_ADDRESS = 8;
  private static final int STRUCT_BYTES = 128;
  private static final int AF_INET = 2;

  private static final Map<Socket, Watch> WATCHED = new ConcurrentHashMap<>();
  private static boolean started;

  private record Watch(int descriptor, Closeable connection) {}

  private SilentPeers() {}

  /** Watches a connected socket until it is closed. It does nothing on other systems. */
  static void watch(Socket socket) {
    watch(socket, socket);
  }

  /** The same for a socket that must be closed through its owner. */
  public static void watch(Socket socket, Closeable connection) {
    int descriptor = descriptor(socket);
    if (descriptor >= 0) {
      WATCHED.put(socket, new Watch(descriptor, connection));
      start();
    }
  }

  /** Finds a socket's file descriptor by its ends, since Java hides it. Negative if it cannot. */
  public static int descriptor(Socket socket) {
    String[] open = Platform.isLinux() ? new File("/proc/self/fd").list() : null;
    byte[] address = new byte[STRUCT_BYTES];
    try {
      for (int i = open == null ? -1 : open.length - 1; open != null && i >= 0; i--) {
        int descriptor = Integer.parseInt(open[i]);
        if (Libc.getsockname(descriptor, address, new int[] {STRUCT_BYTES}) == 0
            && port(address) == socket.getLocalPort()
            && Libc.getpeername(descriptor, address, new int[] {STRUCT_BYTES}) == 0
            && port(address) == socket.getPort()
            && host(address).equals(socket.getInetAddress())) {
          return descriptor;
        }
      }
    } catch (LinkageError | UnknownHostException e) {
      log.debug("Cannot ask the kernel about sockets", e);
    }
    return -1;
  }

  private static int port(byte[] address) {
    return Short.toUnsignedInt(ByteBuffer.wrap(address).getShort(PORT));
  }

  private static InetAddress host(byte[] address) throws UnknownHostException {
    boolean four = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder()).getShort() == AF_INET;
    int from = four ? IPV4_ADDRESS : IPV6_ADDRESS;
    return InetAddress.getByAddress(Arrays.copyOfRange(address, from, from + (four ? 4 : 16)));
  }

  private static synchronized void start() {
    if (!started) {
      started = true;
      var unusedAsItNeverEnds =
          Executors.newSingleThreadScheduledExecutor(
                  new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-peers").build())
              .scheduleWithFixedDelay(
                  () -> WATCHED.forEach(SilentPeers::look), 1, 1, TimeUnit.SECONDS);
    }
  }

  /** If the socket is closed meanwhile and its number reused, closing it again does no harm. */
  private static void look(Socket socket, Watch watch) {
    try {
      if (socket.isClosed() || isSilent(watch.descriptor)) {
        WATCHED.remove(socket);
        watch.connection.close();
      }
    } catch (IOException | RuntimeException e) {
      log.debug("Could not close a socket", e);
    }
  }

  private static boolean isSilent(int descriptor) {
    byte[] bytes = new byte[STRUCT_BYTES];
    if (Libc.getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, bytes, new int[] {STRUCT_BYTES}) != 0) {
      return false;
    }
    ByteBuffer info = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
    int sinceAnswer = info.getInt(LAST_ACK_RECEIVED);
    int sinceTry = info.getInt(LAST_DATA_SENT);
    boolean unanswered =
        info.get(RETRANSMITS) >= 2 && sinceTry >= ANSWER_MILLIS && sinceTry < sinceAnswer;
    // A peer that is only not reading answers each probe of its window.
    return sinceAnswer >= SILENCE_MILLIS && (unanswered || info.get(PROBES) >= 2);
  }

  private static final class Libc {
    static {
      Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    static native int getsockname(int descriptor, byte[] address, int[] length);

    static native int getpeername(int descriptor, byte[] address, int[] length);

    static native int getsockopt(int descriptor, int level, int name, byte[] value, int[] length);
  }
}
