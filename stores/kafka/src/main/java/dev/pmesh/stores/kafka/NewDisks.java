package dev.pmesh.stores.kafka;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.pmesh.protocol.internal.link.Birthmark;
import dev.pmesh.stores.kafka.MetadataLog.Partition;
import dev.pmesh.stores.kafka.StatusPort.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps brokers from going on without records whose disks may all be gone. A record is acknowledged
 * on as few as two disks, and the copies that are left cannot tell what they missed. So a node that
 * starts with an empty folder, with one that went back in time, or with a copy, which may be of any
 * age, marks it until it has caught up, and brokers do not start while too many are marked. An
 * operator accepts the loss by deleting the marks.
 *
 * <p>A mark is empty, or says "old" or "copy". Once the broker starts, it holds the metadata's
 * offset then. If all folders are copies, it is renamed, and then says only that this one is a copy
 * too.
 */
final class NewDisks {
  private static final Logger LOG = LoggerFactory.getLogger(NewDisks.class);
  private static final String MARK = "new-disk";
  private static final String COPY = "copy";
  private static final String OLD = "old";
  private static final String ALL_COPIED = "copied-cluster";
  private static final int FIRST_LOG_ROUND = 10;
  private static final int LOG_EVERY_ROUNDS = 100;

  private final int size;
  private final int self;
  private final Path logs;

  /** The nodes that had a mark when they last answered. */
  private final Set<Integer> marked = new TreeSet<>();

  /** The partitions in which this disk has been in sync. */
  private final Set<Partition> caughtUp = new HashSet<>();

  private boolean recalled;
  private int heldRounds;

  interface Marks {
    /** Empty if the node does not answer. */
    Optional<Boolean> of(int node);
  }

  NewDisks(int size, int self, Path logs) {
    this.size = size;
    this.self = self;
    this.logs = logs;
  }

  /** Call before the folder is formatted. */
  void markIfNew() throws IOException {
    boolean empty = !Files.exists(logs.resolve("meta.properties"));
    if (empty || Birthmark.showsACopy(logs)) {
      Files.createDirectories(logs);
      mark(empty ? "" : COPY);
    }
    Birthmark.put(logs);
    Utils.flushDir(logs);
  }

  /** The roots have seen a later state of this disk. */
  void markAsOld() throws IOException {
    if (!isMarked(logs) || !readMark(logs).isEmpty()) {
      LOG.warn("This disk has gone back in time");
      mark(OLD);
    }
  }

  private void mark(String kind) throws IOException {
    Files.writeString(logs.resolve(MARK), kind, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Utils.flushDir(logs);
    delete(ALL_COPIED);
  }

  /** Whether the folder is a copy or a snapshot that has yet to serve. */
  static boolean isCopy(Path logs) throws IOException {
    return Set.of(COPY, OLD).contains(readMark(logs)) || Files.exists(logs.resolve(ALL_COPIED));
  }

  private static String readMark(Path logs) throws IOException {
    try {
      return Files.readString(logs.resolve(MARK));
    } catch (NoSuchFileException none) {
      return "";
    }
  }

  static boolean isMarked(Path logs) {
    return Files.exists(logs.resolve(MARK));
  }

  /**
   * A majority of empty or copied disks would elect a node with old metadata, and a disk that is
   * found again could then no longer join.
   *
   * @param own where this node's KRaft log ends
   */
  boolean mayVote(LogEnd own, Map<Integer, Status> peers, Marks marks, Marks copies) {
    Map<Integer, LogEnd> ends = new TreeMap<>(Maps.transformValues(peers, Status::end));
    ends.put(self, own);
    if (ends.values().stream().allMatch(LogEnd.EMPTY::equals)) {
      return true; // The cluster is new.
    }
    List<Integer> copied = ends.keySet().stream().filter(id -> copies.of(id).orElse(true)).toList();
    List<Integer> lost =
        ends.keySet().stream()
            .filter(id -> copied.contains(id) || LogEnd.EMPTY.equals(ends.get(id)))
            .filter(id -> marks.of(id).orElse(true))
            .toList();
    // The operator has moved or restored the whole cluster.
    if (copied.size() == size && copied.stream().allMatch(id -> copies.of(id).orElse(false))) {
      noteThatAllAreCopies();
      return true;
    }
    return 2 * lost.size() <= size || hold(lost);
  }

  /** On the disk, since after a kill some of the others may no longer look like copies. */
  private void noteThatAllAreCopies() {
    try {
      if (!readMark(logs).equals(OLD)) {
        Files.move(logs.resolve(MARK), logs.resolve(ALL_COPIED), ATOMIC_MOVE);
        Utils.flushDir(logs);
      }
    } catch (NoSuchFileException noted) {
      // In an earlier round or start.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * @param metadata the controller's view, which Kafka leaves empty until it has caught up
   * @param peers those that answered just now
   */
  boolean mayServe(MetadataImage metadata, Collection<Integer> peers, Marks marks) {
    for (int peer : peers) {
      Boolean mark = marks.of(peer).orElse(null);
      if (mark == null) {
        return false;
      }
      note(peer, mark);
    }
    BrokerRegistration last = metadata.cluster().broker(self);
    if (!metadata.isEmpty()) {
      delete(ALL_COPIED);
    }
    // A node that has never served has lost nothing.
    if (!metadata.isEmpty() && (last == null || hadCaughtUp(metadata))) {
      unmark();
    }
    note(self, isMarked(logs));
    if (marked.isEmpty()) {
      return true;
    }
    if (metadata.isEmpty() || (last != null && !last.fenced())) {
      return false; // Last leaders are known only once this node's last process is written off.
    }
    List<Integer> lost =
        marked.stream().filter(id -> metadata.cluster().broker(id) != null).toList();
    List<List<Integer>> led =
        partitions(metadata).stream()
            .filter(partition -> lost.contains(self) && awaitsThisNode(partition))
            .map(partition -> Ints.asList(partition.replicas))
            .toList();
    // With most disks gone, the metadata may be too old to say which copies were in sync.
    boolean held =
        2 * lost.size() > size
            || led.stream().anyMatch(nodes -> nodes.stream().filter(lost::contains).count() > 1);
    if (held) {
      return hold(lost);
    }
    // A node that is down may come back empty while the partition is being handed on.
    return led.stream().flatMap(List::stream).allMatch(id -> id == self || peers.contains(id));
  }

  /** The last process may have died between its catching up and its taking the mark away. */
  private boolean hadCaughtUp(MetadataImage metadata) {
    try {
      Long began = Longs.tryParse(readMark(logs));
      if (began == null || recalled) {
        return false;
      }
      recalled = true;
      caughtUp.addAll(new MetadataLog(logs.resolve(StatusPort.METADATA)).inSyncAfter(began, self));
      return isInSync(metadata);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Call before the broker registers. From here on, it is this disk that the metadata tells of. */
  void beginCatchUp(MetadataImage metadata) throws IOException {
    delete(ALL_COPIED);
    if (isMarked(logs) && Longs.tryParse(readMark(logs)) == null) {
      Files.writeString(
          logs.resolve(MARK), "" + metadata.offset(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    }
  }

  /** Gives false. */
  private boolean hold(List<Integer> lost) {
    // Not at once, since in a new cluster the first leader's log is for a moment the only one.
    if (heldRounds++ % LOG_EVERY_ROUNDS == FIRST_LOG_ROUND) {
      LOG.error(
          KafkaCluster.HELD
              + " {} have lost their disks, which may have held the only"
              + " copies of acknowledged records: their folders are empty, went back in time,"
              + " or were copied."
              + " Stop those nodes and give one of them its disk"
              + " back. To go on without those records, delete logs/{} in their folders."
              + " If you copied all folders, just start the other nodes",
          lost,
          MARK);
    }
    return false;
  }

  private void note(int node, boolean mark) {
    if (mark) {
      marked.add(node);
    } else {
      marked.remove(node);
    }
  }

  /** Kafka elects no other copy of such a partition until this node has handed it on. */
  private boolean awaitsThisNode(PartitionRegistration partition) {
    return !partition.hasLeader() && has(partition.lastKnownElr, self);
  }

  /**
   * Returns, with the mark gone, once each of this node's copies has been in sync.
   *
   * @param epoch that of the running broker's registration
   */
  void awaitCatchUp(Supplier<MetadataImage> images, long epoch) throws InterruptedException {
    while (isMarked(logs)) {
      MetadataImage metadata = images.get();
      BrokerRegistration own = metadata.cluster().broker(self);
      if (own != null && own.epoch() == epoch && isInSync(metadata)) {
        unmark();
      } else {
        Thread.sleep(50);
      }
    }
  }

  private boolean isInSync(MetadataImage metadata) {
    boolean all = true;
    for (var topic : metadata.topics().topicsById().values()) {
      for (var partition : topic.partitions().entrySet()) {
        Partition name = new Partition(topic.id(), partition.getKey());
        if (has(partition.getValue().isr, self)) {
          caughtUp.add(name);
        }
        all &= caughtUp.contains(name) || !has(partition.getValue().replicas, self);
      }
    }
    return all;
  }

  private void unmark() {
    delete(MARK);
  }

  private void delete(String file) {
    try {
      if (Files.deleteIfExists(logs.resolve(file))) {
        Utils.flushDir(logs);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<PartitionRegistration> partitions(MetadataImage metadata) {
    return metadata.topics().topicsById().values().stream()
        .flatMap(topic -> topic.partitions().values().stream())
        .toList();
  }

  private static boolean has(int[] nodes, int node) {
    return Arrays.stream(nodes).anyMatch(id -> id == node);
  }
}
