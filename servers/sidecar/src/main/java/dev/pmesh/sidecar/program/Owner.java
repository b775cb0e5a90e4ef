package dev.pmesh.sidecar.program;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.sun.jna.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells the program's sockets from any other on the machine. Stock clients get only an address, so
 * they can show no secret, and the kernel is asked.
 */
public final class Owner {
  private final Predicate<SocketFacts> owns;

  private Owner(Predicate<SocketFacts> owns) {
    Preconditions.checkState(
        Platform.isLinux() && Platform.is64Bit(), "a sidecar needs 64-bit Linux");
    this.owns = owns;
  }

  /** A process and its descendants. */
  public static Owner process(ProcessHandle root) {
    AtomicReference<ProcessHandle> last = new AtomicReference<>(root);
    return new Owner(
        socket -> {
          // Listing the descendants reads all of /proc.
          if (holds(requireNonNull(last.get()), socket)) {
            return true;
          }
          Optional<ProcessHandle> found =
              Stream.concat(Stream.of(root), root.descendants())
                  .filter(each -> holds(each, socket))
                  .findFirst();
          found.ifPresent(last::set);
          return found.isPresent();
        });
  }

  /** All processes of a user, for a container that cannot see those of its neighbour. */
  public static Owner user(int uid) {
    return new Owner(socket -> socket.uid() == uid);
  }

  /** Whether the remote end of a connection on loopback is the program's. */
  public boolean has(InetSocketAddress remote, InetSocketAddress local) {
    return SocketFacts.of(remote, local).filter(owns).isPresent();
  }

  /** Fails unless the program listens there, and not a process that has taken its port. */
  public void requireListening(InetSocketAddress address) throws ConnectException {
    if (!has(address, Door.loopback(0))) {
      throw new ConnectException("the program does not listen on port " + address.getPort());
    }
  }

  private static boolean holds(ProcessHandle process, SocketFacts socket) {
    Path link = Path.of("socket:[" + socket.inode() + "]");
    try (Stream<Path> open = Files.list(Path.of("/proc", Long.toString(process.pid()), "fd"))) {
      // A dead one's number may be another's by now.
      return open.anyMatch(file -> leadsTo(file, link)) && process.isAlive();
    } catch (IOException | UncheckedIOException gone) {
      return false;
    }
  }

  private static boolean leadsTo(Path descriptor, Path link) {
    try {
      return Files.readSymbolicLink(descriptor).equals(link);
    } catch (IOException closed) {
      return false;
    }
  }
}
