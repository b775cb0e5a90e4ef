package dev.pmesh.jdbc.internal.store;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The last small value under each hash, in front of a cache. A hit writes nothing, whereas the
 * cache records every read and then does its upkeep on the reader's thread.
 */
public final class Recent<K, V> {
  private static final int SLOTS = 512;

  private final Function<K, @Nullable V> cache;
  private final BiPredicate<K, V> small;
  private final AtomicReferenceArray<Entry<K, V>> slots = new AtomicReferenceArray<>(SLOTS);

  private record Entry<K, V>(K key, V value) {}

  /** Values that are not small are left to the cache, which bounds their weight. */
  public Recent(Function<K, @Nullable V> cache, BiPredicate<K, V> small) {
    this.cache = cache;
    this.small = small;
  }

  public @Nullable V get(K key) {
    int hash = key.hashCode();
    int slot = (hash ^ (hash >>> 16)) & (SLOTS - 1);
    Entry<K, V> last = slots.get(slot);
    if (last != null && last.key.equals(key)) {
      return last.value;
    }
    V value = cache.apply(key);
    if (value != null && small.test(key, value)) {
      slots.lazySet(slot, new Entry<>(key, value));
    }
    return value;
  }
}
