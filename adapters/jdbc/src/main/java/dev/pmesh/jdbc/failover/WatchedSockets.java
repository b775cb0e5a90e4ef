package dev.pmesh.jdbc.failover;

import com.google.common.collect.MapMaker;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.SocketFactory;
import org.slf4j.LoggerFactory;

/**
 * The sockets to one server, which tell when it has stopped answering and can then be closed under
 * their callers. Public only so that the driver can make one by its name.
 */
public final class WatchedSockets extends SocketFactory {
  /** The driver passes a factory nothing but a text. */
  private static final Map<String, Traffic> BY_KEY = new MapMaker().weakValues().makeMap();

  private final Traffic traffic;

  /** What one data source has open to one server. */
  static final class Traffic {
    final String key = UUID.randomUUID().toString();
    private final Set<Watched> open = ConcurrentHashMap.newKeySet();
    final Set<ShardDataSource.Line> lines = ConcurrentHashMap.newKeySet();
    final Set<ShardDataSource.Lookout> lookouts = ConcurrentHashMap.newKeySet();
    private volatile boolean answered;

    /** Whether a caller is waiting, and nobody has had an answer since this was last asked. */
    boolean isSilent() {
      boolean silent = !answered && open.stream().anyMatch(socket -> socket.waiting);
      answered = false;
      for (ShardDataSource.Line line : lines) {
        silent |= line.isSilent();
      }
      return silent;
    }

    void closeAll() {
      lines.forEach(ShardDataSource.Line::cut);
      for (Watched socket : open) {
        try {
          socket.close();
        } catch (IOException e) {
          LoggerFactory.getLogger(WatchedSockets.class).debug("Could not close a socket", e);
        }
      }
    }
  }

  public WatchedSockets(String key) {
    traffic = Objects.requireNonNull(BY_KEY.get(key));
  }

  static Traffic watch() {
    Traffic traffic = new Traffic();
    BY_KEY.put(traffic.key, traffic);
    return traffic;
  }

  @Override
  public Socket createSocket() {
    Watched socket = new Watched(traffic);
    traffic.open.add(socket);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw onlyUnconnected();
  }

  private static UnsupportedOperationException onlyUnconnected() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }

  private static final class Watched extends Socket {
    private final Traffic traffic;
    private volatile boolean waiting;

    Watched(Traffic traffic) {
      this.traffic = traffic;
    }

    @Override
    public void connect(SocketAddress to, int timeout) throws IOException {
      waiting = true;
      try {
        super.connect(to, timeout);
      } finally {
        waiting = false;
      }
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          waiting = true;
          try {
            int count = in.read(into, offset, length);
            if (count > 0 && !traffic.answered) {
              traffic.answered = true;
            }
            return count;
          } finally {
            waiting = false;
          }
        }
      };
    }

    @Override
    public synchronized void close() throws IOException {
      traffic.open.remove(this);
      super.close();
    }
  }
}
