package dev.pmesh.weaver.marks;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stands in for the futures that the JDK makes, where those have no field for their mark. */
public final class MarkedFuture<T> extends CompletableFuture<T> {
  private volatile @Nullable Mark mark;

  @Nullable Mark mark() {
    return mark;
  }

  synchronized @Nullable Mark markIfAbsent(Mark first) {
    Mark known = mark;
    if (known == null) {
      mark = first;
    }
    return known;
  }
}
