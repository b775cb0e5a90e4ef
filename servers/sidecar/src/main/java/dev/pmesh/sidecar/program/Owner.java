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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the program's sockets from any other on the machine. Stock clients get only an address, so
 * they can show no secret, and the kernel is asked.
 */
public final class Owner {
  private final Predicate<SocketFacts> owns;

  private final Supplier<@Nullable String> run;
  private final BooleanSupplier absent;

  private final Supplier<Stream<ProcessHandle>> processes;

  private Owner(
      Supplier<@Nullable String> run,
      BooleanSupplier absent,
      Supplier<Stream<ProcessHandle>> processes,
      Predicate<SocketFacts> owns) {
    this.processes = processes;
    Preconditions.checkState(
        Platform.isLinux() && Platform.is64Bit(), "a sidecar needs 64-bit Linux");
    this.owns = owns;
    this.run = run;
    this.absent = absent;
  }

  /** A process and its descendants. If it is this one, they are taken to start from now on. */
  public static Owner process(ProcessHandle root) {
    AtomicReference<ProcessHandle> last = new AtomicReference<>(root);
    return new Owner(
        () -> root.equals(ProcessHandle.current()) ? null : Proc.nameOf(root),
        () -> false,
        () -> Stream.concat(Stream.of(root), root.descendants()),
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
    return new Owner(
        () -> Proc.nameOf(uid),
        () -> Proc.runsNothing(uid),
        () -> ProcessHandle.allProcesses().filter(each -> Proc.mayRunAs(each, uid)),
        socket -> socket.uid() == uid);
  }

  /** The name by which a later sidecar knows the same program. Null if none can follow. */
  @Nullable String run() {
    return run.get();
  }

  /** Those of the program's processes that can be seen from here. */
  List<ProcessHandle> processes() {
    return processes.get().toList();
  }

  /** Each name that an earlier sidecar may have had for any of them, by its own option. */
  Set<String> formerRuns() {
    Set<String> names = new HashSet<>();
    Set<ProcessHandle> seen = new HashSet<>();
    for (ProcessHandle process : processes()) {
      try {
        names.add(Proc.nameOf(Proc.userOf(process)));
      } catch (UncheckedIOException gone) {
        continue;
      }
      for (ProcessHandle at = process; at != null && seen.add(at); at = at.parent().orElse(null)) {
        Optional.ofNullable(Proc.nameIfAlive(at)).ifPresent(names::add);
      }
    }
    return names;
  }

  /** Whether it is certain that no process of the program's is alive. */
  boolean hasYetToStart() {
    return absent.getAsBoolean();
  }

  /** Whether the remote end of a connection on loopback is the program's. */
  public boolean has(InetSocketAddress remote, InetSocketAddress local) {
    return SocketFacts.of(remote, local).filter(owns).isPresent();
  }

  /**
   * Fails unless a connection that the sidecar has made leads to the program. One that nobody has
   * accepted yet waits at one of the port's listeners, so all of those must be the program's.
   */
  public void requireReached(InetSocketAddress remote, InetSocketAddress local)
      throws ConnectException {
    if (has(remote, local)) {
      return;
    }
    List<SocketFacts> listeners = SocketFacts.listeners(remote);
    boolean ownsAll = !listeners.isEmpty() && listeners.stream().allMatch(owns);
    // Asked last, as a stranger may have accepted it and closed its listener meanwhile.
    if (!SocketFacts.of(remote, local).map(owns::test).orElse(ownsAll)) {
      throw new ConnectException(
          "another process than the program listens on port " + remote.getPort());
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
