package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A grantor's record of its unexpired grants. Finding the lowest floor takes constant time. */
final class GrantBook {
  record Entry(long holder, Reader reader, long floor, long expiry) {}

  /**
   * Rule 2: filed by floor, so that a renewal under a newer one leaves the older grant on record.
   */
  private final NavigableMap<Long, Map<Long, Entry>> byFloor = new TreeMap<>();

  void record(Entry entry) {
    Map<Long, Entry> grants = byFloor.computeIfAbsent(entry.floor, floor -> new LinkedHashMap<>());
    // Removed first, so that the map stays roughly in order of expiry.
    Entry earlier = grants.remove(entry.holder);
    grants.put(
        entry.holder, earlier != null && earlier.expiry - entry.expiry > 0 ? earlier : entry);
  }

  /** Rule 4: a report raises the floor of the holder's grants and keeps their expiry. */
  void raise(long holder, long floor) {
    for (Entry entry : remove(byFloor.headMap(floor), holder)) {
      record(new Entry(holder, entry.reader, floor, entry.expiry));
    }
  }

  void release(long holder) {
    remove(byFloor, holder);
  }

  /** The lowest floor of an unexpired grant, or {@code Long.MAX_VALUE} if there is none. */
  long lowestFloor(long now) {
    for (Iterator<Map<Long, Entry>> floors = byFloor.values().iterator(); floors.hasNext(); ) {
      Map<Long, Entry> grants = floors.next();
      Iterator<Entry> oldest = grants.values().iterator();
      while (oldest.hasNext() && oldest.next().expiry - now <= 0) {
        oldest.remove();
      }
      if (grants.isEmpty()) {
        floors.remove();
      }
    }
    return byFloor.isEmpty() ? Long.MAX_VALUE : byFloor.firstKey();
  }

  /** For each holder that may still use something older than the version, its lowest grant. */
  List<Entry> below(long version, long now) {
    Map<Long, Entry> lowest = new LinkedHashMap<>();
    byFloor.headMap(version).values().stream()
        .flatMap(grants -> grants.values().stream())
        .filter(entry -> entry.expiry - now > 0)
        .forEach(entry -> lowest.putIfAbsent(entry.holder, entry));
    return List.copyOf(lowest.values());
  }

  /** The names and builds of all who have an unexpired grant. */
  List<Reader> readers(long now) {
    return below(Long.MAX_VALUE, now).stream().map(Entry::reader).distinct().toList();
  }

  private static List<Entry> remove(Map<Long, Map<Long, Entry>> floors, long holder) {
    List<Entry> removed = new ArrayList<>();
    for (Map<Long, Entry> grants : floors.values()) {
      Entry entry = grants.remove(holder);
      if (entry != null) {
        removed.add(entry);
      }
    }
    return removed;
  }
}
