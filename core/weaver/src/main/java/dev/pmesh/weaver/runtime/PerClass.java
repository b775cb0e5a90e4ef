package dev.pmesh.weaver.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Something that is worked out once for each class, for advice on a request's path. A plain {@link
 * ClassValue} is six loads away, which mostly miss the processor's cache in a service.
 */
public abstract class PerClass<T> {
  private static final int SLOTS = 4096;

  private record Known<T>(Class<?> type, T value) {}

  @SuppressWarnings("unchecked")
  private final @Nullable Known<T>[] recent = (Known<T>[]) new Known<?>[SLOTS];

  private final ClassValue<T> all =
      new ClassValue<>() {
        @Override
        protected T computeValue(Class<?> type) {
          return workOut(type);
        }
      };

  protected abstract T workOut(Class<?> type);

  public final T get(Class<?> type) {
    int slot = System.identityHashCode(type) & (SLOTS - 1);
    Known<T> known = recent[slot];
    if (known != null && known.type != type) {
      slot ^= 1; // Or two busy classes would push each other out.
      known = recent[slot];
    }
    return known != null && known.type == type ? known.value : remember(type, slot);
  }

  private T remember(Class<?> type, int slot) {
    T value = all.get(type);
    // Any other loader may be meant to go away.
    if (type.getClassLoader() == null || type.getClassLoader() == PerClass.class.getClassLoader()) {
      recent[slot] = new Known<>(type, value);
    }
    return value;
  }
}
