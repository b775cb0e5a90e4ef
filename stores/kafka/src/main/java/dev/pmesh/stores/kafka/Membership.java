package dev.pmesh.stores.kafka;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.LoggerFactory;

/**
 * Lets a cluster grow while it runs. Nodes restart in turn with a list that has one more. A
 * majority of either list then shares a node with any of the other, so there is never a second
 * controller.
 */
final class Membership {
  private static final String CURE = ": add one node at a time, and restart all others with it";

  private final int size;
  private final Path file;
  private final int before;

  Membership(int size, Path logs) throws IOException {
    this.size = size;
    file = logs.resolve("nodes");
    before = Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : size;
    if (Math.abs(size - before) > 1) {
      throw new IOException("the list of brokers had " + before + ", and now has " + size + CURE);
    }
  }

  /**
   * Why this node may not vote yet, if so.
   *
   * @param sizes the length of the list of each peer that has said
   */
  Optional<String> obstacle(Map<Integer, Integer> sizes) {
    if (sizes.values().stream().anyMatch(theirs -> Math.abs(size - theirs) > 1)) {
      return Optional.of("its list has " + size + " brokers, and its peers' have " + sizes + CURE);
    }
    // One that is down may have a list from two steps ago.
    return size != before && sizes.size() < size - 1
        ? Optional.of("its list of brokers has changed, so all of them must run this release")
        : Optional.empty();
  }

  /** Call before it votes. */
  void await(Supplier<Map<Integer, Integer>> sizes) throws IOException, InterruptedException {
    if (size != before || !Files.exists(file)) {
      Optional<String> obstacle = obstacle(sizes.get());
      for (int round = 1; obstacle.isPresent(); round++) {
        if (round % 50 == 0) {
          LoggerFactory.getLogger(Membership.class).warn("Not starting yet, as {}", obstacle.get());
        }
        Thread.sleep(200);
        obstacle = obstacle(sizes.get());
      }
      Path draft = file.resolveSibling("nodes.tmp");
      Files.writeString(draft, size + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Utils.atomicMoveWithFallback(draft, file);
    }
  }

  /**
   * Throws unless it does. A node could not compare its logs with those of a broker whose address
   * it lacks.
   */
  boolean lists(Set<Integer> registered) throws IOException {
    if (registered.stream().anyMatch(id -> id >= size)) {
      throw new IOException("the cluster has the brokers " + registered + ": list them all");
    }
    return true;
  }
}
