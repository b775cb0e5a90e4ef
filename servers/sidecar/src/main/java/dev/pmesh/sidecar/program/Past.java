package dev.pmesh.sidecar.program;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a running program has got, kept at the roots for its next sidecar.
 *
 * <p>Nobody tells the roots that a program has ended, so a service's programs share a fixed number
 * of lists. Each has its newest entries first, and a sidecar keeps its own near the front.
 */
final class Past {
  private static final byte FORMAT = 1;
  private static final int LISTS = 256;
  private static final int ENTRIES = 64;

  /**
   * Both labels say only whether they have members.
   *
   * @param emptied the policy's count when it was written; a higher one has ended the run
   * @param firstVersion the policy's, under the run's first sidecar
   */
  record Entry(long program, int emptied, long firstVersion, Label all, Label withNoToken) {
    Entry with(long version, Label more, Label moreWithNoToken) {
      return new Entry(
          program,
          emptied,
          Math.min(firstVersion, version),
          all.join(more),
          withNoToken.join(moreWithNoToken));
    }
  }

  private final Gate gate;
  private final Registry registry;
  private final long program;
  private final String key;
  private volatile int writtenUnder = -1;

  /** Takes a name that no other run of the service's program has. */
  Past(Gate gate, String run) {
    this.gate = gate;
    this.registry = gate.registry();
    this.program = idOf(run);
    this.key = keyOf(program);
  }

  private static long idOf(String run) {
    return Hashing.sha256().hashString(run, UTF_8).asLong();
  }

  private String keyOf(long id) {
    return "sidecars/runs/" + Math.floorMod(id, LISTS) + "/" + gate.self().name();
  }

  /** Takes over what was noted under other names that the same processes may have had. */
  void inherit(Collection<String> runs) {
    Set<Long> ids = runs.stream().map(Past::idOf).filter(id -> id != program).collect(toSet());
    int emptied = emptied();
    ids.stream()
        .map(this::keyOf)
        .distinct()
        .flatMap(list -> decode(registry.get(list).orElse(null)).stream())
        .filter(each -> ids.contains(each.program) && each.emptied >= emptied)
        .forEach(
            former -> change(own -> own.with(former.firstVersion, former.all, former.withNoToken)));
  }

  Entry read() {
    return ownIn(decode(registry.get(key).orElse(null)));
  }

  /** For a program that is running: a restore of the roots may have lost some of what it got. */
  void assumeLost() {
    Label lost =
        PeerMarks.LOST.of(
            registry.labels(PeerMarks.LOST.prefix()), gate.lastPolicy(), gate.self().name());
    raise(lost, lost);
  }

  /** Whether the next sidecar would still believe what this one wrote last. */
  boolean isCurrent() {
    return writtenUnder >= emptied();
  }

  private int emptied() {
    return PeerMarks.emptied(gate.lastPolicy().rules(), gate.self().name());
  }

  private Entry ownIn(List<Entry> entries) {
    int emptied = emptied();
    return entries.stream()
        .filter(each -> each.program == program && each.emptied >= emptied)
        .findFirst()
        .orElse(
            new Entry(program, emptied, gate.lastPolicy().version(), Label.PUBLIC, Label.PUBLIC));
  }

  /** Returns once the roots have at least these labels. */
  void raise(Label all, Label withNoToken) {
    change(old -> old.with(old.firstVersion, all.anonymous(), withNoToken.anonymous()));
  }

  /** For a name that has passed to a new program. */
  void clear() {
    change(old -> ownIn(List.of()));
  }

  private void change(UnaryOperator<Entry> how) {
    byte[] stored;
    List<Entry> entries;
    Entry own;
    do {
      stored = registry.get(key).orElse(null);
      entries = decode(stored);
      own = how.apply(ownIn(entries));
      if (entries.stream().limit(ENTRIES / 2).anyMatch(own::equals)) {
        break;
      }
      entries.removeIf(each -> each.program == program);
      entries.add(0, own);
    } while (!registry.compareAndSet(key, stored, encode(entries)));
    writtenUnder = own.emptied;
  }

  private static byte[] encode(List<Entry> entries) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeByte(FORMAT);
    for (Entry entry : entries.subList(0, Math.min(entries.size(), ENTRIES))) {
      out.writeLong(entry.program);
      out.writeInt(entry.emptied);
      out.writeLong(entry.firstVersion);
      for (byte[] label : List.of(entry.all.encode(), entry.withNoToken.encode())) {
        out.writeInt(label.length);
        out.write(label);
      }
    }
    return out.toByteArray();
  }

  private List<Entry> decode(byte @Nullable [] stored) {
    List<Entry> entries = new ArrayList<>();
    if (stored != null) {
      ByteBuffer in = ByteBuffer.wrap(stored);
      Preconditions.checkState(in.get() == FORMAT, "a later release has written %s", key);
      while (in.hasRemaining()) {
        entries.add(new Entry(in.getLong(), in.getInt(), in.getLong(), label(in), label(in)));
      }
    }
    return entries;
  }

  private static Label label(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return Label.decode(bytes);
  }
}
