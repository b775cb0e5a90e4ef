package dev.pmesh.tidewell.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.tidewell.plan.Spot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A process of this machine. Faults may overlap, and it runs again when the last has let go. */
public final class Node {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);

  private final Spot spot;
  private final String hostName;
  private final Child child;
  private int downs;
  private int pauses;

  public Node(Spot spot, String hostName, Child child) {
    this.spot = spot;
    this.hostName = hostName;
    this.child = child;
  }

  public Spot spot() {
    return spot;
  }

  public Child child() {
    return child;
  }

  Path dir() {
    return child.launch().dir();
  }

  synchronized void kill() {
    downs++;
    child.kill();
  }

  synchronized void stop() {
    downs++;
    child.stop();
  }

  /** Undoes a kill or a stop. */
  synchronized void revive() {
    downs--;
    reviveIfDied();
  }

  /** Starts it again if a fault made it exit, as a supervisor would. */
  synchronized void reviveIfDied() {
    if (downs == 0) {
      child.start();
    }
  }

  synchronized void pause() {
    pauses++;
    child.pause();
  }

  synchronized void resume() {
    if (--pauses == 0) {
      child.resume();
      // A process frozen past its lease in the middle of a hand-over is ended by its kernel timer.
      reviveIfDied();
    }
  }

  synchronized void unlessPaused(Runnable action) {
    if (pauses == 0) {
      action.run();
    }
  }

  /** Returns when it takes connections, or when another fault has taken it down again. */
  public void awaitListening() {
    child.await(
        "listening",
        START_LIMIT,
        () -> isHeldDown() || Ports.listening(hostName, spot.ports().get(0)));
  }

  private synchronized boolean isHeldDown() {
    return downs > 0;
  }

  /** Deletes all that it has stored. Its log stays. */
  void wipe() throws IOException {
    for (Path stored : stored()) {
      MoreFiles.deleteRecursively(stored, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Copies what it has stored while it is frozen, as a snapshot of its disk would. */
  void backUp(Path to) throws IOException {
    pause();
    try {
      copy(stored(), Files.createDirectories(to));
    } finally {
      resume();
    }
  }

  void restore(Path backup) throws IOException {
    wipe();
    copy(MoreFiles.listFiles(backup), dir());
  }

  private List<Path> stored() throws IOException {
    return MoreFiles.listFiles(dir()).stream()
        .filter(file -> !file.equals(child.launch().log()))
        .toList();
  }

  private static void copy(List<Path> files, Path to) {
    for (Path file : files) {
      Tool.run("cp", "-a", file.toString(), to.toString());
    }
  }
}
