package dev.pmesh.stores.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.stores.witness.Farewell;
import dev.pmesh.stores.witness.Lives;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** Lets a node that stops in good order come back without a check of its disk: {@link Farewell}. */
final class Heirs {
  private static final String FILE = "farewell";
  private static final int PATIENCE_SECONDS = 2;

  interface Introductions {
    /** What {@link Lives#meet} says there, or nothing if the peer does not answer. */
    Optional<Boolean> to(int peer, long life, long left);
  }

  private final long life = Lives.begin();
  private final Set<Integer> met = ConcurrentHashMap.newKeySet();
  private final Set<Integer> confirming = ConcurrentHashMap.newKeySet();
  private final List<Integer> peers;
  private final Path file;
  private final Introductions introductions;
  private final Optional<Farewell> left;

  Heirs(List<Integer> peers, Path logs, Introductions introductions) throws IOException {
    this.peers = peers;
    this.file = logs.resolve(FILE);
    this.introductions = introductions;
    this.left = Farewell.read(file).filter(found -> !NewDisks.isMarked(logs));
  }

  /**
   * Whether the peer knows of this life. Until then, nothing that it says may let this one vote.
   */
  boolean meet(int peer) {
    if (!met.contains(peer)) {
      introductions
          .to(peer, life, left.map(Farewell::life).orElse(Lives.NONE))
          .ifPresent(
              confirms -> {
                if (confirms) {
                  confirming.add(peer);
                }
                met.add(peer);
              });
    }
    return met.contains(peer);
  }

  /** Whether they say that this disk is the one that left. */
  boolean confirm() {
    return left.isPresent()
        && left.get().heirs().stream().allMatch(heir -> meet(heir) && confirming.contains(heir));
  }

  /** Call before this life takes part, and once a stop would leave a farewell of its own. */
  void dropFarewell() throws IOException {
    Files.deleteIfExists(file);
  }

  /** Call after the last write. It takes the first peers to answer that make a majority with it. */
  void appoint() throws IOException, InterruptedException {
    BlockingQueue<Optional<Integer>> answers = new LinkedBlockingQueue<>();
    for (int peer : peers) {
      StatusPort.CALLS.execute(
          () -> answers.add(introductions.to(peer, life, Lives.NONE).map(answered -> peer)));
    }
    List<Integer> heirs = new ArrayList<>();
    for (int i = 0; i < peers.size(); i++) {
      Optional<Integer> next = answers.poll(PATIENCE_SECONDS, SECONDS);
      if (next == null) {
        return;
      }
      next.ifPresent(heirs::add);
      if (2 * heirs.size() >= peers.size()) {
        Farewell.of(life, heirs, 0, false).write(file);
        return;
      }
    }
  }
}
