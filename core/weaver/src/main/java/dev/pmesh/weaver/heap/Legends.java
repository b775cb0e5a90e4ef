package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import dev.pmesh.weaver.runtime.PerClass;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds whose data another request's {@linkplain Headers marked} object has. A request's {@link
 * Legend}s last as long as anything that it has stored in a shared place, or that another request
 * has read, and in any case while they are {@linkplain RecentLegends recent}. An object that
 * outlives them has data of members whose names are lost, which no purpose with consent admits.
 */
final class Legends {
  private static final int FIRST_SWEEP = 1024;

  /** Cells keep these alive. */
  private static final ConcurrentSkipListMap<Long, WeakReference<Legend>> KEPT =
      new ConcurrentSkipListMap<>();

  /** The fields of a woven class that can hold an object. */
  private static final PerClass<long[]> REFERENCES =
      new PerClass<>() {
        @Override
        protected long[] workOut(Class<?> type) {
          return Backing.fieldsOf(Outline.of(type) == null ? Object.class : type).stream()
              .filter(field -> !field.getType().isPrimitive())
              .mapToLong(Memory.LINKED::offset)
              .toArray();
        }
      };

  private static int added;
  private static int sweepAt = FIRST_SWEEP;

  /** Until a label with members has had a number, only work with such a label keeps legends. */
  private static boolean inUse;

  private Legends() {}

  static void use() {
    if (!inUse) {
      inUse = true;
    }
  }

  /** For a number that has a {@linkplain LabelNumbers#rank rank}. */
  static Legend find(Object holder, int number, int hash) {
    long key = Legend.key(number, hash);
    Cell cell = Cells.beside(holder);
    Legend known = cell.ownLegend;
    if (known == null || !known.has(key)) {
      known = search(number, hash);
      cell.ownLegend = known;
    }
    return known;
  }

  private static Legend search(int number, int hash) {
    long key = Legend.key(number, hash);
    Legend kept = kept(key);
    Legend recent = kept == null ? RecentLegends.find(key) : null;
    if (recent != null) {
      // A copy would not hear that its request has given back the rest of its codes.
      return new Legend(number, recent.first, recent.settled(hash), recent.label);
    }
    if (kept == null) {
      Anchors.settleAll();
      kept = kept(key);
    }
    return kept != null
        ? kept
        : new Legend(number, hash, 1, LabelNumbers.label(number).about(Subjects.MIXED));
  }

  private static @Nullable Legend kept(long key) {
    Map.Entry<Long, WeakReference<Legend>> below = KEPT.floorEntry(key);
    Legend nearest = below == null ? null : below.getValue().get();
    return nearest != null && nearest.has(key) ? nearest : null;
  }

  /** Lets it be found for as long as something else refers to it. */
  static void keep(Legend legend) {
    KEPT.put(legend.key(), new WeakReference<>(legend));
    if (isDueForASweep()) {
      KEPT.values().removeIf(each -> each.refersTo(null));
      int left = KEPT.size();
      synchronized (Legends.class) {
        sweepAt = Math.max(FIRST_SWEEP, left);
      }
    }
  }

  private static synchronized boolean isDueForASweep() {
    added = added < sweepAt ? added + 1 : 0;
    return added == 0;
  }

  /** This thread stores the value in a place that may outlast its request. */
  static void stored(@Nullable Object value) {
    if (value == null || ThreadSlot.isScalar(value) || value instanceof Number || !mayBeNeeded()) {
      return;
    }
    HeaderStamps.keepTheLegend(value);
    // A changed copy shares its other parts with the object that it replaces, which may now die.
    for (long field : REFERENCES.get(value.getClass())) {
      HeaderStamps.keepTheLegend(Memory.LINKED.reference(value, field));
    }
    Cell known = Cells.find(value);
    HashRange range =
        known != null && known.storedBy != null ? null : Memory.LINKED.clearance().latestRange();
    if (range != null) {
      Anchors.add(value, range);
    }
  }

  /** The same for the items of one of the JDK's collections or maps. */
  static void storedFrom(@Nullable Object source) {
    if (source == null
        || !mayBeNeeded()
        || !(Births.isAContainer(source.getClass()) || Backing.of(source.getClass()).isFrozen())) {
      return;
    }
    Object items = source instanceof Map<?, ?> map ? map.values() : source;
    if (items instanceof Collection<?> all) {
      for (Object item : all.toArray()) {
        stored(item);
      }
    }
  }

  private static boolean mayBeNeeded() {
    if (inUse || !HeaderStamps.areInUse()) {
      return inUse;
    }
    Label label = Actor.labelOfWrites();
    return label != null && !LabelNumbers.isCommon(label);
  }
}
