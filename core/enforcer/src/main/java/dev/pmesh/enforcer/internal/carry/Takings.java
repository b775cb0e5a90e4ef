package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What the work of one {@link Errand.Sender} has had from queues. */
public final class Takings {
  /** For each queue that has given it items, whether any was awaited. */
  private final Map<Shelf, Boolean> sources = new HashMap<>(2);

  private final Set<Object> awaited = Sets.newIdentityHashSet();

  synchronized void borrowed(Shelf shelf) {
    sources.putIfAbsent(shelf, false);
  }

  synchronized void received(Shelf shelf, Object item) {
    sources.put(shelf, true);
    awaited.add(item);
  }

  /** Whether it has had only nobody's work from the queue, or returns what its sender had. */
  synchronized boolean mayReturnTo(Shelf shelf) {
    return sources.containsKey(shelf) ? !hasWorkFrom(shelf) : !awaited.isEmpty();
  }

  synchronized boolean hasWorkFrom(Shelf shelf) {
    return sources.getOrDefault(shelf, false);
  }

  synchronized boolean hasReceived(Object item) {
    return awaited.contains(item);
  }
}
