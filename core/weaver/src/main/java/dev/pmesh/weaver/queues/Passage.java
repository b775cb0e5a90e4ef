package dev.pmesh.weaver.queues;

import com.google.common.collect.ForwardingCollection;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a queue and code that goes through it, which may meet items that were added after
 * it began.
 *
 * @param beforeEach is given each item before that code is
 */
record Passage(Consumer<@Nullable Object> beforeEach) {
  /** For a {@link Consumer} or a {@link Predicate}. */
  Object visitor(Object visitor) {
    return new Visitor(this, visitor);
  }

  /** It has both shapes, and is only ever called in that of the one that it wraps. */
  @SuppressWarnings("unchecked")
  private record Visitor(Passage passage, Object visitor)
      implements Consumer<Object>, Predicate<Object> {
    @Override
    public void accept(Object item) {
      passage.beforeEach.accept(item);
      ((Consumer<Object>) visitor).accept(item);
    }

    @Override
    public boolean test(Object item) {
      passage.beforeEach.accept(item);
      return ((Predicate<Object>) visitor).test(item);
    }
  }

  Collection<Object> into(Collection<Object> target) {
    return new ForwardingCollection<>() {
      @Override
      protected Collection<Object> delegate() {
        return target;
      }

      @Override
      public boolean add(@Nullable Object item) {
        beforeEach.accept(item);
        return target.add(item);
      }
    };
  }

  <T> Iterator<T> of(Iterator<T> items, Consumer<@Nullable Object> afterRemoval) {
    return new Iterator<>() {
      private @Nullable T last;

      @Override
      public boolean hasNext() {
        return items.hasNext();
      }

      @Override
      public T next() {
        T item = items.next();
        beforeEach.accept(item);
        last = item;
        return item;
      }

      @Override
      public void remove() {
        items.remove();
        afterRemoval.accept(last);
      }

      @Override
      public void forEachRemaining(Consumer<? super T> action) {
        items.forEachRemaining(before(action));
      }
    };
  }

  <T> Spliterator<T> of(Spliterator<T> items) {
    return new Spliterator<>() {
      @Override
      public boolean tryAdvance(Consumer<? super T> action) {
        return items.tryAdvance(before(action));
      }

      @Override
      public void forEachRemaining(Consumer<? super T> action) {
        items.forEachRemaining(before(action));
      }

      @Override
      public @Nullable Spliterator<T> trySplit() {
        Spliterator<T> part = items.trySplit();
        return part == null ? null : of(part);
      }

      @Override
      public long estimateSize() {
        return items.estimateSize();
      }

      @Override
      public int characteristics() {
        return items.characteristics();
      }

      @Override
      public Comparator<? super T> getComparator() {
        return items.getComparator();
      }
    };
  }

  private <T> Consumer<T> before(Consumer<? super T> action) {
    Consumer<T> first = beforeEach::accept;
    return first.andThen(action);
  }
}
