package dev.pmesh.stores.witness;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;

/**
 * Which process of each peer a node heard from last, and which before that. Each start of a node is
 * a life, with a random number. Nothing here is stored, so it cannot go back in time.
 */
public final class Lives {
  public static final long NONE = 0;

  private final Map<Integer, Heard> heard = new HashMap<>();

  /** Lives that another has followed. Their last questions may still arrive. */
  private final SetMultimap<Integer, Long> ended = HashMultimap.create();

  private record Heard(long last, long before) {}

  public static long begin() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  /** Notes a peer's life, and says whether none came between it and the one that left. */
  public synchronized boolean meet(int peer, long life, long left) {
    Heard known = heard.getOrDefault(peer, new Heard(NONE, NONE));
    if (life != known.last && !ended.containsEntry(peer, life)) {
      ended.put(peer, known.last);
      known = new Heard(life, known.last);
      heard.put(peer, known);
    }
    return left != NONE && known.equals(new Heard(life, left));
  }

  /** Call before taking part in anything that a life which it has not met may join. */
  public synchronized void forget() {
    heard.clear();
  }
}
