package dev.pmesh.sidecar.program;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What Linux says of one end of a TCP connection. It is asked for that one socket, since reading
 * all of /proc/net/tcp takes milliseconds and can miss a line. See sock_diag(7).
 */
record SocketFacts(int uid, long inode) {
  private static final int AF_NETLINK = 16;
  private static final int DATAGRAM_CLOSED_ON_EXEC = 0x80002;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final short NLM_F_DUMP = 0x300;
  private static final short NLMSG_DONE = 3;
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_LISTEN = 10;
  private static final int SOL_SOCKET = 1;
  private static final int SO_NETNS_COOKIE = 71;
  private static final byte IPPROTO_TCP = 6;
  private static final int ANY = -1;

  // Places in a netlink header that is followed by an inet_diag_req_v2, or by an inet_diag_msg.
  private static final int REQUEST_BYTES = 72;
  private static final int OWN_ADDRESS = 28;
  private static final int OTHER_ADDRESS = 44;
  private static final int COOKIE = 64;
  private static final int STATE = 17;

  private static final int BOUND_ADDRESS = 24;
  private static final int UID = 80;
  private static final int INODE = 84;
  private static final int REPLY_BYTES = 8192;

  /** The socket at {@code own} that is connected to {@code other}, if a process has it. */
  static Optional<SocketFacts> of(InetSocketAddress own, InetSocketAddress other) {
    // Where there is no connection, Linux names a listener. A socket that is closed, or not yet
    // accepted, has no inode.
    return ask(AF_INET, false, own, other).stream()
        .filter(reply -> reply.get(STATE) != TCP_LISTEN && reply.getInt(INODE) != 0)
        .map(SocketFacts::in)
        .findFirst();
  }

  /**
   * Whether a connection has been closed or reset. One that needs its interface named is unseen.
   */
  static boolean hasEnded(InetSocketAddress own, InetSocketAddress other) {
    boolean six = other.getAddress() instanceof Inet6Address;
    return !(six && other.getAddress().isLinkLocalAddress())
        && ask(six ? AF_INET6 : AF_INET, false, own, other).stream()
            .noneMatch(reply -> reply.get(STATE) == TCP_ESTABLISHED);
  }

  /** All that may take a connection to an address. With SO_REUSEPORT there can be several. */
  static List<SocketFacts> listeners(InetSocketAddress address) {
    List<SocketFacts> found = new ArrayList<>();
    for (byte family : new byte[] {AF_INET, AF_INET6}) {
      for (ByteBuffer reply : ask(family, true, address, Door.loopback(0))) {
        byte[] bound = new byte[family == AF_INET ? 4 : 16];
        reply.get(BOUND_ADDRESS, bound);
        if (takes(bound, address)) {
          found.add(in(reply));
        }
      }
    }
    return found;
  }

  private static boolean takes(byte[] bound, InetSocketAddress address) {
    try {
      InetAddress own = InetAddress.getByAddress(bound);
      return own.isAnyLocalAddress() || own.equals(address.getAddress());
    } catch (UnknownHostException wrongLength) {
      throw new IllegalArgumentException(wrongLength);
    }
  }

  private static SocketFacts in(ByteBuffer reply) {
    return new SocketFacts(reply.getInt(UID), Integer.toUnsignedLong(reply.getInt(INODE)));
  }

  private static List<ByteBuffer> ask(
      byte family, boolean forListeners, InetSocketAddress own, InetSocketAddress other) {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES).order(ByteOrder.nativeOrder());
    request.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY);
    request.putShort(forListeners ? NLM_F_REQUEST | NLM_F_DUMP : NLM_F_REQUEST).putLong(0);
    request.put(family).put(IPPROTO_TCP).putShort((short) 0);
    request.putInt(forListeners ? 1 << TCP_LISTEN : ANY).putLong(COOKIE, ANY);
    request
        .order(ByteOrder.BIG_ENDIAN)
        .putShort((short) own.getPort())
        .putShort((short) other.getPort());
    request.put(OWN_ADDRESS, own.getAddress().getAddress());
    request.put(OTHER_ADDRESS, other.getAddress().getAddress());

    List<ByteBuffer> replies = new ArrayList<>();
    int kernel = Libc.socket(AF_NETLINK, DATAGRAM_CLOSED_ON_EXEC, NETLINK_SOCK_DIAG);
    try {
      Libc.send(kernel, request.array(), REQUEST_BYTES, 0);
      do {
        ByteBuffer some = ByteBuffer.allocate(REPLY_BYTES).order(ByteOrder.nativeOrder());
        long length = Libc.recv(kernel, some.array(), REPLY_BYTES, 0);
        for (int at = 0; at < length; at += some.getInt(at)) {
          short type = some.getShort(at + Integer.BYTES);
          if (type != SOCK_DIAG_BY_FAMILY) {
            return type == NLMSG_DONE ? replies : List.of();
          }
          replies.add(some.slice(at, some.getInt(at)).order(ByteOrder.nativeOrder()));
        }
      } while (forListeners);
      return replies;
    } finally {
      Libc.close(kernel);
    }
  }

  /**
   * Tells this network namespace from an earlier one that had its number. Before Linux 5.14 it is
   * 0, and a new pod may then begin with the label of a former one.
   */
  static long networkCookie() {
    long[] cookie = new long[1];
    int any = Libc.socket(AF_NETLINK, DATAGRAM_CLOSED_ON_EXEC, NETLINK_SOCK_DIAG);
    Libc.getsockopt(any, SOL_SOCKET, SO_NETNS_COOKIE, cookie, new int[] {Long.BYTES});
    Libc.close(any);
    return cookie[0];
  }

  private static final class Libc {
    static {
      Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    static native int socket(int domain, int type, int protocol) throws LastErrorException;

    static native long send(int socket, byte[] bytes, long length, int flags)
        throws LastErrorException;

    static native long recv(int socket, byte[] bytes, long length, int flags)
        throws LastErrorException;

    static native int getsockopt(int socket, int level, int name, long[] value, int[] length);

    static native int close(int socket);
  }
}
