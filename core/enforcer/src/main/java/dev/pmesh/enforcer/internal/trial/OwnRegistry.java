package dev.pmesh.enforcer.internal.trial;

import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A registry that ends with the process, so that no label of a trial's outlives it. */
final class OwnRegistry implements Registry {
  private final TreeMap<String, Label> labels = new TreeMap<>();
  private final Map<String, byte[]> values = new HashMap<>();

  @Override
  public synchronized Label raise(String key, Label label) {
    return labels.merge(key, label, Label::join);
  }

  @Override
  public synchronized Map<String, Label> labels(String prefix) {
    return Map.copyOf(labels.subMap(prefix, prefix + Character.MAX_VALUE));
  }

  @Override
  public synchronized Optional<byte[]> get(String key) {
    return Optional.ofNullable(values.get(key));
  }

  @Override
  public boolean mayBeOutdated(String key) {
    return false;
  }

  @Override
  public synchronized boolean compareAndSet(String key, byte @Nullable [] expected, byte[] value) {
    if (!Arrays.equals(values.get(key), expected)) {
      return false;
    }
    values.put(key, value);
    return true;
  }
}
