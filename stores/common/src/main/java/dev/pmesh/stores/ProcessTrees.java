package dev.pmesh.stores;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Signals a process together with its descendants, as a database server has many. */
public final class ProcessTrees {
  private static final Duration GRACE = Duration.ofSeconds(10);

  /** A database that is killed has its rows refused until an operator vouches for it. */
  private static final Duration DATABASE_GRACE = Duration.ofMinutes(5);

  private ProcessTrees() {}

  public static void pause(ProcessHandle root) {
    // The root first, so that it starts no new descendant.
    signal("STOP", List.of(root));
    signal("STOP", descendants(root));
  }

  /** As {@link #pause}, but one descendant runs on. */
  public static void pauseAllBut(ProcessHandle root, long pid) {
    signal("STOP", List.of(root));
    signal("STOP", descendants(root).stream().filter(other -> other.pid() != pid).toList());
  }

  public static void resume(ProcessHandle root) {
    signal("CONT", tree(root));
  }

  public static void kill(ProcessHandle root) {
    if (root.children().findAny().isPresent()) {
      signal("STOP", List.of(root));
    }
    killAll(tree(root));
  }

  /** Returns once they have ended, unless one hangs in the kernel. */
  public static void killAll(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    long deadline = System.nanoTime() + GRACE.toNanos();
    while (processes.stream().anyMatch(ProcessTrees::running) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    }
  }

  /** Stops some all at once, and gives a database the time for its last checkpoint. */
  public static void stopAll(List<ProcessHandle> roots) {
    roots.stream()
        .map(root -> CompletableFuture.runAsync(() -> stop(root), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void stop(ProcessHandle root) {
    stop(root, tree(root).stream().anyMatch(ProcessTrees::isPostgres) ? DATABASE_GRACE : GRACE);
  }

  /** Asks the root to end, and after the grace period kills what is left. */
  public static void stop(ProcessHandle root, Duration grace) {
    List<ProcessHandle> tree = tree(root);
    signal("CONT", tree);
    // On SIGTERM, PostgreSQL would wait for its clients to leave.
    signal(isPostgres(root) ? "INT" : "TERM", List.of(root));
    long deadline = System.nanoTime() + grace.toNanos();
    while (running(root) && System.nanoTime() - deadline < 0) {
      sleepBriefly();
    }
    kill(root);
    tree.forEach(ProcessHandle::destroyForcibly);
  }

  /** Unlike {@code isAlive}, false for a process that ended and that no parent has collected. */
  public static boolean running(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }

  /** All processes of the servers that run on a data folder, whoever started them. */
  public static List<ProcessHandle> postgresIn(Path data) {
    Path real;
    try {
      real = data.resolveSibling(".").toRealPath().resolve(data.getFileName());
    } catch (IOException noFolder) {
      return List.of();
    }
    return ProcessHandle.allProcesses().filter(p -> isPostgres(p) && worksIn(p, real)).toList();
  }

  private static boolean worksIn(ProcessHandle process, Path dir) {
    try {
      String its = Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/cwd")).toString();
      return its.equals(dir.toString()) || its.equals(dir + " (deleted)");
    } catch (IOException goneOrForeign) {
      return false;
    }
  }

  private static boolean isPostgres(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/postgres");
  }

  static void sleepBriefly() {
    LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
  }

  /** Descendants come first: once the root is gone they can no longer be found. */
  private static List<ProcessHandle> tree(ProcessHandle root) {
    List<ProcessHandle> tree = new ArrayList<>(descendants(root));
    tree.add(root);
    return tree;
  }

  /** The JDK goes by the number alone, which another process may have once the root has ended. */
  private static List<ProcessHandle> descendants(ProcessHandle root) {
    List<ProcessHandle> found = root.descendants().toList();
    return root.isAlive() ? found : List.of();
  }

  private static void signal(String signal, List<ProcessHandle> processes) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    int fixed = command.size();
    processes.stream().filter(ProcessHandle::isAlive).forEach(p -> command.add("" + p.pid()));
    if (command.size() == fixed) {
      return;
    }
    try {
      // A process that ended meanwhile makes kill complain, and that is no failure.
      new ProcessBuilder(command)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot send SIG" + signal, e);
    }
  }
}
