package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Level;
import dev.pmesh.policy.Label;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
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

  private final Set<Level> holders = new LinkedHashSet<>();
  private Label crowdedOut = Label.PUBLIC;
  private Label label = Label.PUBLIC;
  private long fingerprint;

  /** A value that is as it was first found, such as an emptied buffer, has no changes left. */
  private @Nullable Long original;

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
    SharedValue shared = ALL.computeIfAbsent(value, first -> new SharedValue());
    // Only a request that was over before the look cannot have changed the value after it.
    List<Level> finished = shared.finished();
    return shared.update(Fingerprint.of(value), finished, Level.current());
  }

  private synchronized List<Level> finished() {
    return holders.stream().filter(Level::isOver).toList();
  }

  private synchronized Label update(long now, List<Level> finished, @Nullable Level holder) {
    if (original == null || original == now) {
      original = now;
      fingerprint = now;
      label = Label.PUBLIC;
    } else if (now != fingerprint) {
      fingerprint = now;
      label = holders.stream().map(Level::label).reduce(label.join(crowdedOut), Label::join);
    }
    finished.forEach(holders::remove);
    if (holder != null && holders.add(holder) && holders.size() > MAX_HOLDERS) {
      Level oldest = holders.iterator().next();
      holders.remove(oldest);
      crowdedOut = crowdedOut.join(oldest.label());
    }
    return label;
  }
}
