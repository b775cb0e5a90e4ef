package dev.pmesh.enforcer.carry;

import java.util.concurrent.CompletableFuture;

/** Stands in for the futures that the JDK makes, so that most marks need no weak reference. */
final class MarkedFuture<T> extends CompletableFuture<T> {
  private Mark mark = new Mark();

  Mark mark() {
    return mark;
  }

  void assign(Mark other) {
    mark = other;
  }
}
