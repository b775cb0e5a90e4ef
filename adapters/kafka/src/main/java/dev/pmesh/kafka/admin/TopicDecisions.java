package dev.pmesh.kafka.admin;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.internal.link.Adoption;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;

/**
 * What admins have decided about one topic's records that have no valid label. It is kept in the
 * control plane under the topic's id, so a topic that is made again starts with no decisions.
 *
 * @param cutOver for each partition, the first offset that must carry a label of its own
 */
public record TopicDecisions(Phase phase, List<Long> cutOver, List<Skip> skips) {
  public static final TopicDecisions NONE =
      new TopicDecisions(Phase.LABELLED, List.of(), List.of());

  private static final int VERSION = 1;

  /** Forgetting the oldest is safe: a consumer that meets those records again stops again. */
  private static final int MAX_SKIPS = 1000;

  /** The order is part of the stored format. */
  public enum Phase {
    /** Every record must carry a label. */
    LABELLED,
    /** Producers without an enforcer still write. */
    ADOPTING,
    /** They have stopped, for good. */
    CUT_OVER
  }

  /** Offsets, both included, among which records with a missing or damaged label are skipped. */
  public record Skip(int partition, long first, long last) {}

  public TopicDecisions {
    cutOver = List.copyOf(cutOver);
    skips = List.copyOf(skips);
  }

  static String key(Uuid topicId) {
    return Adoption.REGISTRY_PREFIX + topicId;
  }

  /** The decisions in force. */
  public static TopicDecisions read(Registry registry, Uuid topicId) {
    String key = key(topicId);
    return inForce(registry.get(key), registry, key);
  }

  /**
   * An adoption that the roots have only from a backup is void: its cut-over may have been lost.
   */
  static TopicDecisions inForce(Optional<byte[]> stored, Registry registry, String key) {
    TopicDecisions kept = stored.map(TopicDecisions::decode).orElse(NONE);
    return kept.phase == Phase.ADOPTING && registry.mayBeOutdated(key)
        ? new TopicDecisions(Phase.LABELLED, List.of(), kept.skips)
        : kept;
  }

  /** Whether a record with no label at all is read under the topic's source label. */
  public boolean assumesLabel(int partition, long offset) {
    return phase == Phase.ADOPTING
        || (partition < cutOver.size() && offset < cutOver.get(partition));
  }

  public boolean skips(int partition, long offset) {
    return skips.stream()
        .anyMatch(s -> s.partition() == partition && s.first() <= offset && offset <= s.last());
  }

  TopicDecisions with(Skip skip) {
    List<Skip> all = new ArrayList<>(skips);
    all.add(skip);
    return new TopicDecisions(
        phase, cutOver, all.subList(Math.max(0, all.size() - MAX_SKIPS), all.size()));
  }

  public byte[] encode() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeByte(VERSION);
    out.writeByte(List.of(Phase.values()).indexOf(phase));
    out.writeInt(cutOver.size());
    cutOver.forEach(out::writeLong);
    out.writeInt(skips.size());
    for (Skip skip : skips) {
      out.writeInt(skip.partition());
      out.writeLong(skip.first());
      out.writeLong(skip.last());
    }
    return out.toByteArray();
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws IllegalArgumentException if the bytes are damaged or of a later format
   */
  public static TopicDecisions decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      int version = in.get();
      if (version != VERSION) {
        throw new IllegalArgumentException("a topic's decisions have unknown format " + version);
      }
      Phase phase = Phase.values()[in.get()];
      List<Long> cutOver = new ArrayList<>();
      for (int left = in.getInt(); left != 0; left--) {
        cutOver.add(in.getLong());
      }
      List<Skip> skips = new ArrayList<>();
      for (int left = in.getInt(); left != 0; left--) {
        skips.add(new Skip(in.getInt(), in.getLong(), in.getLong()));
      }
      if (in.hasRemaining()) {
        throw new IllegalArgumentException("a topic's decisions have bytes after their end");
      }
      return new TopicDecisions(phase, cutOver, skips);
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("a topic's decisions are damaged", e);
    }
  }
}
