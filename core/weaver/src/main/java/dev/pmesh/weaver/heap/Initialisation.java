package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A run of a class initialiser, or of the code that fills a lazy field. It is given nothing by the
 * request that happens to come first, so its writes have only the label of what it reads.
 */
final class Initialisation implements Runnable {
  private static final ThreadLocal<@Nullable Initialisation> CURRENT = new ThreadLocal<>();

  /** On all threads. Nearly always there is none, and a write need not look for one. */
  private static final AtomicInteger RUNNING = new AtomicInteger();

  private final @Nullable Initialisation enclosing = CURRENT.get();
  private final boolean enclosingWasUnfed = unfed() != null;
  private final @Nullable Zone zone = Custody.peekZone();
  private long reads = Custody.reads();
  private Label fromTheHeap = Label.PUBLIC;

  private Initialisation() {}

  /** Begins one, which ends when it is {@linkplain #run run}. */
  static Initialisation begin(@Nullable Object self) {
    Initialisation begun = new Initialisation();
    CURRENT.set(begun);
    RUNNING.incrementAndGet();
    Memory.LINKED.lapse();
    if (self != null) {
      Actor.take(Stamps.ofField(self, FieldSite.CONSTRUCTED.hashCode()));
    }
    return begun;
  }

  /** This thread's, if it has read labelled data from nowhere but the heap. */
  static @Nullable Initialisation unfed() {
    Initialisation current = RUNNING.intValue() == 0 ? null : CURRENT.get();
    return current != null && current.zone == Custody.peekZone() && current.reads == Custody.reads()
        ? current
        : null;
  }

  /** The label for a write by a thread that holds the given one, or null for none. */
  static @Nullable Label narrow(Label held) {
    Initialisation current = unfed();
    if (current == null) {
      return held;
    }
    return Label.PUBLIC.covers(current.fromTheHeap) ? null : current.fromTheHeap;
  }

  void hasRead(Label label) {
    fromTheHeap = fromTheHeap.join(label);
    reads = Custody.reads();
  }

  @Override
  public void run() {
    if (enclosing != null && enclosingWasUnfed && unfed() == this) {
      enclosing.hasRead(fromTheHeap);
    }
    CURRENT.set(enclosing);
    RUNNING.decrementAndGet();
    Memory.LINKED.lapse();
  }
}
