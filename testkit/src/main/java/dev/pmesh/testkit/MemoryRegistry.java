package dev.pmesh.testkit;

import com.google.common.collect.Maps;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A registry in memory, which refuses while the control plane is meant to be away. */
final class MemoryRegistry implements Registry {
  private final Map<String, Label> labels = new HashMap<>();
  private final Map<String, byte[]> values = new HashMap<>();
  private final Set<String> writtenSinceRestore = new HashSet<>();
  private final BooleanSupplier reachable;
  private boolean restored;

  MemoryRegistry(BooleanSupplier reachable) {
    this.reachable = reachable;
  }

  /** All processes of a test are of one build. */
  @Override
  public boolean mayWrite(Format format, int version) {
    return version <= format.newest();
  }

  @Override
  public synchronized Label raise(String key, Label label) {
    reach();
    return labels.merge(key, label, Label::join);
  }

  @Override
  public synchronized Map<String, Label> labels(String prefix) {
    reach();
    return Map.copyOf(Maps.filterKeys(labels, key -> key.startsWith(prefix)));
  }

  @Override
  public synchronized Optional<byte[]> get(String key) {
    reach();
    return Optional.ofNullable(values.get(key)).map(byte[]::clone);
  }

  @Override
  public synchronized boolean compareAndSet(String key, byte @Nullable [] expected, byte[] value) {
    reach();
    if (!Arrays.equals(values.get(key), expected)) {
      return false;
    }
    values.put(key, value.clone());
    writtenSinceRestore.add(key);
    return true;
  }

  @Override
  public synchronized boolean compareAndSetIfCurrent(
      String key, byte @Nullable [] expected, byte[] value) {
    return !mayBeOutdated(key) && compareAndSet(key, expected, value);
  }

  @Override
  public synchronized boolean mayBeOutdated(String key) {
    reach();
    return restored && !writtenSinceRestore.contains(key);
  }

  /** As the roots do it, who need not be reached. */
  synchronized void raiseAll(Map<String, Label> raises) {
    raises.forEach((key, label) -> labels.merge(key, label, Label::join));
  }

  synchronized void follow(Policy before, Policy after) {
    raiseAll(PeerMarks.atChange(before, after, labels));
  }

  synchronized MemoryRegistry copy() {
    var copy = new MemoryRegistry(reachable);
    copy.labels.putAll(labels);
    copy.values.putAll(values);
    return copy;
  }

  /** Goes back to a copy, or to nothing at all as roots do that are founded anew. */
  synchronized void goBackTo(@Nullable MemoryRegistry backup) {
    labels.clear();
    values.clear();
    writtenSinceRestore.clear();
    restored = backup != null;
    if (backup != null) {
      labels.putAll(backup.labels);
      values.putAll(backup.values);
    }
  }

  private void reach() {
    if (!reachable.getAsBoolean()) {
      throw new RefusedException(RefusedException.Reason.NO_CONTROL);
    }
  }
}
