package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the latest changes of some {@link Choices} touched. A delta names all of that, also what is
 * again as it was, so that it leads on from any choices in between.
 */
final class Trail {
  /** A minute of editions, and some. */
  private static final int STEPS_KEPT = 1_024;

  private static final int BYTES_KEPT = 2 << 20;

  /** A change of more keys in one set is noted, and sent, by its leaves. */
  private static final int MOST_KEYS = 20_000;

  /** Some keys of one set, and some whole leaves. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Touched(long[] keys, BitSet places) {
    static Touched of(long[] added, long[] removed, BitSet places) {
      long[] keys = Arrays.copyOf(added, added.length + removed.length);
      System.arraycopy(removed, 0, keys, added.length, removed.length);
      var all = new Touched(keys, places);
      return keys.length > MOST_KEYS ? all.asLeaves() : all;
    }

    Touched asLeaves() {
      BitSet all = (BitSet) places.clone();
      Arrays.stream(keys).forEach(key -> all.set(MemberSet.place(key)));
      return new Touched(MemberSet.NO_KEYS, all);
    }

    private static Touched union(List<Touched> some) {
      BitSet places = new BitSet();
      some.forEach(one -> places.or(one.places));
      long[] keys =
          some.stream()
              .flatMapToLong(one -> Arrays.stream(one.keys))
              .filter(key -> !places.get(MemberSet.place(key)))
              .sorted()
              .distinct()
              .toArray();
      return new Touched(keys, places);
    }
  }

  private record Step(Choices.Mark from, Map<String, Touched> sets, long bytes) {}

  final Choices.Mark end = new Choices.Mark();
  private final List<Step> oldestFirst;

  Trail() {
    this(List.of());
  }

  private Trail(List<Step> oldestFirst) {
    this.oldestFirst = oldestFirst;
  }

  Trail then(Map<String, Touched> sets) {
    long own =
        sets.values().stream()
            .mapToLong(set -> (long) set.keys.length * Long.BYTES + set.places.size() / Byte.SIZE)
            .sum();
    int first = oldestFirst.size();
    long bytes = own;
    while (first > 0 && oldestFirst.size() - first + 1 < STEPS_KEPT) {
      bytes += oldestFirst.get(first - 1).bytes;
      if (bytes > BYTES_KEPT) {
        break;
      }
      first--;
    }
    List<Step> kept = new ArrayList<>(oldestFirst.subList(first, oldestFirst.size()));
    kept.add(new Step(end, sets, own));
    return new Trail(kept);
  }

  /** By the sets' names. Empty if the mark is of no choices that these came from, or too old. */
  Optional<Map<String, Touched>> since(Choices.Mark mark) {
    List<Step> steps = oldestFirst.stream().dropWhile(step -> step.from != mark).toList();
    if (steps.isEmpty() && mark != end) {
      return Optional.empty();
    }
    Map<String, Touched> all = new TreeMap<>();
    for (String name : steps.stream().flatMap(s -> s.sets.keySet().stream()).distinct().toList()) {
      all.put(
          name,
          Touched.union(
              steps.stream().flatMap(step -> Stream.ofNullable(step.sets.get(name))).toList()));
    }
    return Optional.of(all);
  }
}
