package dev.pmesh.sidecar.program;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.hash.Hashing;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.util.Collection;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * What a running program has got, kept at the roots for its next sidecar.
 *
 * <p>Nobody tells the roots that a program has ended, so a service's programs share a fixed number
 * of {@link Runs}. A sidecar keeps its own entry near the front.
 */
final class Past {
  private static final int LISTS = 256;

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

    Entry as(long otherProgram, int count) {
      return new Entry(otherProgram, count, firstVersion, all, withNoToken);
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
    runs.stream()
        .map(Past::idOf)
        .filter(id -> id != program)
        .collect(groupingBy(this::keyOf))
        .forEach(
            (name, ids) ->
                ids.stream().map(list(name)::of).flatMap(Optional::stream).forEach(this::takeOver));
  }

  private void takeOver(Entry former) {
    change(own -> own.with(former.firstVersion, former.all, former.withNoToken));
  }

  Entry read() {
    return list(key).of(program).orElseGet(this::empty);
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

  private Runs list(String name) {
    return new Runs(name, registry.get(name).orElse(null), emptied());
  }

  private Entry empty() {
    return new Entry(program, emptied(), gate.lastPolicy().version(), Label.PUBLIC, Label.PUBLIC);
  }

  /** Returns once the roots have at least these labels. */
  void raise(Label all, Label withNoToken) {
    change(old -> old.with(old.firstVersion, all.anonymous(), withNoToken.anonymous()));
  }

  /** For a name that has passed to a new program. */
  void clear() {
    change(old -> empty());
  }

  private void change(UnaryOperator<Entry> how) {
    byte[] stored;
    Runs runs;
    Entry own;
    do {
      stored = registry.get(key).orElse(null);
      runs = new Runs(key, stored, emptied());
      own = how.apply(runs.of(program).orElseGet(this::empty));
      if (runs.hasNearFront(own)) {
        break;
      }
      runs.putFirst(own);
    } while (!registry.compareAndSet(key, stored, runs.encode()));
    writtenUnder = own.emptied;
  }
}
