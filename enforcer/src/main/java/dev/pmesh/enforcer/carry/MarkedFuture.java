package dev.pmesh.enforcer.carry;

import dev.pmesh.policy.Label;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stands in for the futures that the JDK makes, so that most marks need no weak reference. */
final class MarkedFuture<T> extends CompletableFuture<T> {
  private volatile @Nullable Mark mark;

  @Nullable Mark markIfAny() {
    return mark;
  }

  Mark mark() {
    Mark known = mark;
    return known != null ? known : firstMark();
  }

  private synchronized Mark firstMark() {
    Mark known = mark;
    if (known == null) {
      known = new Mark(Label.PUBLIC, null);
      mark = known;
    }
    return known;
  }

  void assign(Mark first) {
    mark = first;
  }
}
