package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.MapMaker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stands for a queue, without keeping it alive, and lists the awaited items that are in it. */
public final class Shelf {
  private static final Map<Object, Shelf> BY_QUEUE = new MapMaker().weakKeys().makeMap();

  /** Until then, a library's own queue costs no look-up. */
  private static volatile boolean anyFilled;

  /** By the item's identity. One object may be in the queue several times. */
  private @Nullable Map<Object, Deque<Parcel>> parcels;

  /** What awaited work has taken from it as from a pool, and nobody has put back. */
  private @Nullable Set<Object> lent;

  private Shelf() {}

  public static @Nullable Shelf find(Object queue) {
    return BY_QUEUE.get(queue);
  }

  /** As {@link #find}, where only awaited items matter. */
  public static @Nullable Shelf findFilled(Object queue) {
    return anyFilled ? find(queue) : null;
  }

  public static Shelf of(Object queue) {
    return BY_QUEUE.computeIfAbsent(queue, first -> new Shelf());
  }

  synchronized void add(Object item, Parcel parcel) {
    if (parcels == null) {
      anyFilled = true;
      parcels = new MapMaker().weakKeys().concurrencyLevel(1).makeMap();
    }
    parcels.computeIfAbsent(item, first -> new ArrayDeque<>(1)).add(parcel);
  }

  /** Takes off the item's given parcel, or else its oldest. */
  synchronized @Nullable Parcel remove(Object item, @Nullable Parcel which) {
    Deque<Parcel> all = parcels == null ? null : parcels.get(item);
    if (parcels == null || all == null) {
      return null;
    }
    Parcel parcel = which == null ? all.element() : which;
    boolean found = all.remove(parcel);
    if (all.isEmpty()) {
      parcels.remove(item);
    }
    return found ? parcel : null;
  }

  synchronized void lend(Object item) {
    if (lent == null) {
      lent = Collections.newSetFromMap(new MapMaker().weakKeys().concurrencyLevel(1).makeMap());
    }
    lent.add(item);
  }

  /** Whether the item was out on loan, which ends now. */
  synchronized boolean endLoan(Object item) {
    return lent != null && lent.remove(item);
  }

  public synchronized boolean has(@Nullable Object item) {
    return parcels != null && parcels.containsKey(item);
  }

  public synchronized boolean isEmpty() {
    return parcels == null || parcels.isEmpty();
  }

  /** Without those that are still on their way in. */
  public synchronized List<Object> items() {
    List<Object> items = new ArrayList<>();
    if (parcels != null) {
      parcels.forEach(
          (item, all) -> all.stream().filter(Parcel::hasLanded).forEach(one -> items.add(item)));
    }
    return items;
  }
}
