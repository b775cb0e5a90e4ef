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

  /** A large fleet has hundreds of millions of offsets, so partitions are merged on all cores. */
  void addAll(Map<String, Map<Integer, Offsets>> other) {
    Map<Partition, Offsets> additions = new HashMap<>();
    other.forEach(
        (name, partitions) ->
            partitions.forEach((id, offsets) -> additions.put(partition(name, id), offsets)));
    additions.entrySet().parallelStream()
        .forEach(
            addition -> {
              addition.getKey().offsets.or(addition.getValue().bitmap());
              addition.getKey().entries += addition.getValue().entries();
            });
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
