package dev.pmesh.weaver.caches;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Level;
import dev.pmesh.policy.Label;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A mutable value that requests share through a cache or a session. Once it is found changed, it
 * has the labels of the requests that may have changed it. A value that they only read gains
 * nothing.
 */
public final class SharedValue {
  /** A zone that nobody ends would stay a holder for good. */
  private static final int MAX_HOLDERS = 256;

  private static final ConcurrentMap<Object, SharedValue> ALL = new MapMaker().weakKeys().makeMap();

  /** Until then, completing a future costs no look-up. */
  private static volatile boolean anyFuture;

  private final Set<Level> holders = new LinkedHashSet<>();
  private Label crowdedOut = Label.PUBLIC;
  private Label label = Label.PUBLIC;
  private long fingerprint;
  private boolean costly;

  /** Of the holders that were let go with no look, and how many there have been. */
  private Label sinceTheLook = Label.PUBLIC;

  private long passedOver;

  /** A value that is as it was first found, such as an emptied buffer, has no changes left. */
  private @Nullable Long original;

  /** The same for a future that was first found empty, once it has its value. */
  private @Nullable Long filled;

  private SharedValue() {}

  /**
   * For adapters: this thread stores the value or takes it, and may go on to change it.
   *
   * @return the label of the changes so far
   */
  public static Label hold(@Nullable Object value) {
    if (value == null || !Fingerprint.canChange(value.getClass())) {
      return Label.PUBLIC;
    }
    if (!anyFuture && value instanceof Future) {
      anyFuture = true;
    }
    SharedValue shared = ALL.computeIfAbsent(value, first -> new SharedValue());
    Label spared = shared.withoutALook(Level.current());
    if (spared != null) {
      return spared;
    }
    // Only a request that was over before the look cannot have changed the value after it.
    Before before = shared.before();
    return shared.update(Fingerprint.of(value), before, Level.current());
  }

  /**
   * A future is about to get its value. That is no change by those who wait for it, so the value is
   * taken as the one that was first found.
   */
  public static void fill(Object future, @Nullable Object value) {
    SharedValue shared = anyFuture && value != null ? ALL.get(future) : null;
    if (shared != null && value != null && Fingerprint.outcome(future) == null) {
      shared.expect(Fingerprint.ofOutcome(value).hash());
    }
  }

  private synchronized void expect(long first) {
    if (filled == null) {
      filled = first;
    }
  }

  /** What was known when a look began. */
  private record Before(List<Level> finished, long passedOver) {}

  private synchronized Before before() {
    return new Before(finished(), passedOver);
  }

  private List<Level> finished() {
    return holders.stream().filter(Level::isOver).toList();
  }

  /** A costly look is put off while it could find no label that this thread lacks. */
  private synchronized @Nullable Label withoutALook(@Nullable Level holder) {
    if (!costly || !Custody.covers(ifChanged())) {
      return null;
    }
    for (Level over : finished()) {
      sinceTheLook = sinceTheLook.join(over.label());
      holders.remove(over);
      passedOver++;
    }
    Label most = ifChanged();
    add(holder);
    return most;
  }

  private Label ifChanged() {
    return holders.stream()
        .map(Level::label)
        .reduce(label.join(crowdedOut).join(sinceTheLook), Label::join);
  }

  private synchronized Label update(Fingerprint.Look look, Before before, @Nullable Level holder) {
    long now = look.hash();
    costly = look.costly();
    if (original == null) {
      original = now;
    }
    // A future's look may be older than its value, and must not clear what was found since.
    if (now == (filled == null ? original : filled)) {
      fingerprint = now;
      label = Label.PUBLIC;
    } else if (filled != null && now == original) {
      add(holder);
      return label;
    } else if (now != fingerprint) {
      fingerprint = now;
      label = ifChanged();
    }
    before.finished().forEach(holders::remove);
    if (before.passedOver() == passedOver) {
      sinceTheLook = Label.PUBLIC;
    }
    add(holder);
    return label;
  }

  private void add(@Nullable Level holder) {
    if (holder != null && holders.add(holder) && holders.size() > MAX_HOLDERS) {
      Level oldest = holders.iterator().next();
      holders.remove(oldest);
      crowdedOut = crowdedOut.join(oldest.label());
    }
  }
}
