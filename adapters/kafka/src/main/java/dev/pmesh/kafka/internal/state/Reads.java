package dev.pmesh.kafka.internal.state;

import dev.pmesh.enforcer.Zone;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.common.utils.Bytes;

/** Keeps a write from resting on what was read before the state caught up with another writer. */
final class Reads {
  /** In place of a count, for a zone that has been told that what it read is out of date. */
  private static final long TOLD = -1;

  /** For each zone that has read, how many records of other writers the state had by then. */
  private final Map<Zone, Long> readAt = new WeakHashMap<>();

  /**
   * The keys that another writer wrote last, with the zones that have read them since. Any other
   * zone may have been handed the former value.
   */
  private final Map<Bytes, Set<Zone>> contested = new HashMap<>();

  private long foreign;
  private boolean any;

  void note(Zone reader) {
    any = true;
    readAt.merge(reader, foreign, (first, now) -> first == TOLD ? now : first);
  }

  void note(Zone reader, Bytes key) {
    note(reader);
    Set<Zone> informed = contested.get(key);
    if (informed != null) {
      informed.add(reader);
    }
  }

  void written(Bytes key) {
    contested.remove(key);
  }

  /** Hears of another writer's record. */
  void outdate(Bytes key) {
    foreign++;
    if (any) {
      contested.put(key, Collections.newSetFromMap(new WeakHashMap<>(2)));
    }
  }

  /** Whether a zone may write a key. If not, it may once it has read again. */
  boolean admit(Zone writer, Bytes key) {
    if (readAt.getOrDefault(writer, foreign) != foreign) {
      readAt.put(writer, TOLD);
      return false;
    }
    Set<Zone> informed = contested.get(key);
    return informed == null || informed.contains(writer);
  }
}
