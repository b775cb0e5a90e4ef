package dev.pmesh.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Gathers offsets by a topic's or consumer's name and by partition. */
final class OffsetTally {
  private static final class Partition {
    final RoaringBitmap offsets = new RoaringBitmap();
    long entries;
  }

  private final Map<String, Map<Integer, Partition>> byName = new HashMap<>();

  void add(String name, int partition, long offset) {
    Partition tally = partition(name, partition);
    tally.offsets.add(Math.toIntExact(offset));
    tally.entries++;
  }

  void addAll(Map<String, Map<Integer, Offsets>> other) {
    other.forEach(
        (name, partitions) ->
            partitions.forEach(
                (partition, offsets) -> {
                  Partition tally = partition(name, partition);
                  tally.offsets.or(offsets.bitmap());
                  tally.entries += offsets.entries();
                }));
  }

  Map<String, Map<Integer, Offsets>> result() {
    Map<String, Map<Integer, Offsets>> result = new TreeMap<>();
    byName.forEach(
        (name, partitions) -> {
          Map<Integer, Offsets> packed = new TreeMap<>();
          partitions.forEach(
              (id, tally) -> packed.put(id, Offsets.of(tally.entries, tally.offsets)));
          result.put(name, packed);
        });
    return result;
  }

  private Partition partition(String name, int partition) {
    return byName
        .computeIfAbsent(name, unused -> new HashMap<>())
        .computeIfAbsent(partition, unused -> new Partition());
  }
}
