package dev.pmesh.weaver.heap;

import java.util.Comparator;
import java.util.Objects;
import java.util.Spliterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A concurrent container's spliterator, which gives its items through a {@link Walker}. It is
 * copied with {@link Hooks}.
 */
final class Walk implements Spliterator<Object> {
  private final Spliterator<Object> items;
  private final Object container;

  Walk(Spliterator<Object> items, Object container) {
    this.items = items;
    this.container = container;
  }

  @Override
  public boolean tryAdvance(Consumer<? super Object> action) {
    return items.tryAdvance(new Walker(Objects.requireNonNull(action), container)) || foundNoMore();
  }

  /** That tells of what was removed meanwhile. */
  private boolean foundNoMore() {
    Hooks.readWrapperInJdk(container);
    return false;
  }

  @Override
  public void forEachRemaining(Consumer<? super Object> action) {
    items.forEachRemaining(new Walker(Objects.requireNonNull(action), container));
    foundNoMore();
  }

  @Override
  public @Nullable Spliterator<Object> trySplit() {
    Spliterator<Object> some = items.trySplit();
    return some == null ? null : new Walk(some, container);
  }

  @Override
  public long estimateSize() {
    long size = items.estimateSize();
    Hooks.readWrapperInJdk(container);
    return size;
  }

  @Override
  public int characteristics() {
    return items.characteristics();
  }

  @Override
  public Comparator<? super Object> getComparator() {
    return items.getComparator();
  }
}
