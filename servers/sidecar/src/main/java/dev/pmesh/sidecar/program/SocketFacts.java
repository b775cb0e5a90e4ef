package dev.pmesh.sidecar.program;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
  private static final byte AF_INET = 2;
  private static final byte IPPROTO_TCP = 6;
  private static final int ANY = -1;

  // Places in a netlink header that is followed by an inet_diag_req_v2, or by an inet_diag_msg.
  private static final int REQUEST_BYTES = 72;
  private static final int OWN_ADDRESS = 28;
  private static final int OTHER_ADDRESS = 44;
  private static final int COOKIE = 64;
  private static final int UID = 80;
  private static final int INODE = 84;
  private static final int REPLY_BYTES = 1024;

  /**
   * The socket at {@code own} that is connected to {@code other}, or else one that listens there.
   */
  static Optional<SocketFacts> of(InetSocketAddress own, InetSocketAddress other) {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES).order(ByteOrder.nativeOrder());
    request.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    request.put(AF_INET).put(IPPROTO_TCP).putShort((short) 0).putInt(ANY).putLong(COOKIE, ANY);
    request
        .order(ByteOrder.BIG_ENDIAN)
        .putShort((short) own.getPort())
        .putShort((short) other.getPort());
    request.put(OWN_ADDRESS, own.getAddress().getAddress());
    request.put(OTHER_ADDRESS, other.getAddress().getAddress());

    ByteBuffer reply = ByteBuffer.allocate(REPLY_BYTES).order(ByteOrder.nativeOrder());
    int kernel = Libc.socket(AF_NETLINK, DATAGRAM_CLOSED_ON_EXEC, NETLINK_SOCK_DIAG);
    try {
      Libc.send(kernel, request.array(), REQUEST_BYTES, 0);
      Libc.recv(kernel, reply.array(), REPLY_BYTES, 0);
    } finally {
      Libc.close(kernel);
    }
    // A socket that its process has closed has no inode, and shows as root's.
    return reply.getShort(Integer.BYTES) != SOCK_DIAG_BY_FAMILY || reply.getInt(INODE) == 0
        ? Optional.empty()
        : Optional.of(
            new SocketFacts(reply.getInt(UID), Integer.toUnsignedLong(reply.getInt(INODE))));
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

    static native int close(int socket);
  }
}
