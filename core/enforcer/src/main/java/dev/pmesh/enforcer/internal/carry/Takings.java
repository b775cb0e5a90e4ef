package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What the work of one {@link Errand.Sender} has had from queues. */
public final class Takings {
  /** For each queue that it has asked, whether that gave it an awaited item. */
  private final Map<Shelf, Boolean> asked = new HashMap<>(2);

  private final Set<Object> awaited = Sets.newIdentityHashSet();

  synchronized void asked(Shelf shelf) {
    asked.putIfAbsent(shelf, false);
  }

  synchronized void received(Shelf shelf, Object item) {
    asked.put(shelf, true);
    awaited.add(item);
  }

  synchronized boolean hasAsked(Shelf shelf) {
    return asked.containsKey(shelf);
  }

  /** Whether it takes from the queue and finds nobody's work there, as in a pool of buffers. */
  synchronized boolean storesIn(Shelf shelf) {
    return !asked.getOrDefault(shelf, true);
  }

  synchronized boolean hasWorkFrom(Shelf shelf) {
    return asked.getOrDefault(shelf, false);
  }

  synchronized boolean isAWorker() {
    return !awaited.isEmpty();
  }

  synchronized boolean hasReceived(Object item) {
    return awaited.contains(item);
  }
}
