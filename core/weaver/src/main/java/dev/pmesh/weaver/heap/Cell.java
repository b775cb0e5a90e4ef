package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import dev.pmesh.policy.Label;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The stamps of one object. They are read with no lock. */
@SuppressWarnings("ReferenceEquality") // A stamp that a write does not raise stays the same object.
final class Cell extends WeakReference<Object> {
  /**
   * A map may have stamps for this many keys beyond those that it has room for, and past that has
   * one for all. They are of keys that have left, and each takes about 150 bytes.
   */
  static final int SPARE_KEYS = 100_000;

  /** The same for a cache whose size is not known: a tenth of the heap. */
  private static final long KEYS_OF_A_CACHE = Runtime.getRuntime().maxMemory() / 1500;

  private static final int FIRST_SWEEP = 32;

  /** Of writes to the object as a whole, and to the fields that have no shadow. */
  private volatile @Nullable Stamp whole;

  /** Of the writes under all keys. */
  private volatile @Nullable Stamp anyKey;

  private volatile @Nullable Part @Nullable [] keys;
  private int keyCount;
  private int sweepAt = FIRST_SWEEP;

  volatile @Nullable Churn churn;

  /** The label that the array's header may have as its summary. */
  private volatile @Nullable Label summary;

  /** The number of that summary. */
  private volatile int summaryNumber;

  // These only keep {@link Legends} alive: of the request that first stored the object in a shared
  // place, and of its own mark.
  volatile @Nullable Object storedBy;
  volatile @Nullable Legend ownLegend;

  /** Whether the object was an empty buffer or collection when it was first stamped. */
  volatile boolean beganEmpty;

  /** Where a framework was last {@link Shown} the object, if one was. */
  volatile @Nullable Site shownAt;

  /** A key, by hash code, in a chain. */
  private static final class Part {
    final int id;
    final @Nullable Part next;
    volatile Stamp stamp;

    /** Its first writer's label, for as long as {@link Churn} allows that it be dropped. */
    volatile @Nullable Label passing;

    Part(int id, Stamp stamp, @Nullable Label passing, @Nullable Part next) {
      this.passing = passing;
      this.id = id;
      this.stamp = stamp;
      this.next = next;
    }
  }

  Cell(@Nullable Object holder) {
    super(holder);
  }

  private static @Nullable Part find(@Nullable Part first, int id) {
    Part part = first;
    while (part != null && part.id != id) {
      part = part.next;
    }
    return part;
  }

  private @Nullable Part findKey(int key) {
    @Nullable Part[] table = keys;
    return table == null ? null : find(table[slot(key, table)], key);
  }

  private static int slot(int key, @Nullable Part[] table) {
    return (key ^ (key >>> 16)) & (table.length - 1);
  }

  @Nullable Stamp ofKey(int key) {
    Part part = findKey(key); // First, since a table that is dropped goes into the whole.
    return Stamp.both(Stamp.ofPart(whole, Site.WHOLE), stampOf(part));
  }

  @Nullable Stamp ofAll() {
    return Stamp.both(whole, anyKey);
  }

  void write(Site site, Label label, long request) {
    if (!covers(whole, site, label, request)) {
      synchronized (this) {
        dropTheSummaryUnlessItCovers(label);
        whole = Stamp.raised(whole, site, label, request);
      }
    }
  }

  private void dropTheSummaryUnlessItCovers(Label label) {
    Label known = summary;
    if (known != null && !known.covers(label)) {
      dropTheSummaryOf(summaryNumber);
    }
  }

  boolean hasTheSummary(int number) {
    return summaryNumber == number;
  }

  synchronized void dropTheSummaryOf(int number) {
    Object array = get();
    if (number != 0 && summaryNumber == number && array != null) {
      HeaderStamps.dropTheSummary(array);
      summary = null;
      summaryNumber = 0;
    }
  }

  /**
   * Gives the array a {@linkplain Headers#SUMMARY summary}, if this thread has read all its stamps.
   */
  void summarise(Object array, Clearance own) {
    Stamp seen = whole;
    if (summaryNumber != 0 && !OwnSummaries.isOne(summaryNumber)) {
      return;
    }
    Label all = Label.PUBLIC;
    for (Stamp each = seen; each != null; each = each.next()) {
      if (!own.hasRead(each.label())) {
        return;
      }
      all = all.join(each.label());
    }
    // Labels that gather members would use up the numbers.
    boolean gathers =
        seen != null && seen.request() == Stamp.SEVERAL && !LabelNumbers.isCommon(all);
    int shared = seen == null ? Headers.BLANK : gathers ? 0 : LabelNumbers.of(all, 0);
    int number = shared == 0 ? own.ownSummaryFor(this) : shared;
    synchronized (this) {
      if (number != 0 && number != summaryNumber && whole == seen && anyKey == null) {
        dropTheSummaryOf(summaryNumber);
        summary = all;
        summaryNumber = number;
        Memory.LINKED.summarise(array, number);
      }
    }
  }

  /** For a write that shows only to those who list the keys. */
  synchronized void writeKeys(Site site, Label label, long request) {
    anyKey = Stamp.raised(anyKey, site, label, request);
  }

  void writeKey(int key, Site site, Label label, long request, Churn.@Nullable Visit visit) {
    Part seen = findKey(key);
    if ((seen == null || seen.passing == null)
        && covers(seen == null ? whole : seen.stamp, site, label, request)) {
      return;
    }
    synchronized (this) {
      writeKeys(site, label, request);
      Part part = findKey(key);
      if (part != null) {
        part.stamp = Stamp.raised(part.stamp, site, label, request);
        Label first = part.passing;
        if (first != null && (visit == null || !first.covers(label))) {
          part.passing = null;
        }
        return;
      }
      if (keyCount >= sweepAt) {
        sweep();
      }
      if (keyCount < SPARE_KEYS || keyCount - SPARE_KEYS < roomForKeys()) {
        Label passing = visit != null && visit.wasAbsent() ? label : null;
        addKey(new Part(key, new Stamp(site, label, request, null), passing, null));
      } else {
        for (Stamp each = anyKey; each != null; each = each.next()) {
          write(each.site(), each.label(), each.request());
        }
        keys = null;
      }
    }
  }

  private long roomForKeys() {
    Object map = get();
    int slots = map == null ? 0 : Bins.slotsOf(map);
    return slots < 0 ? KEYS_OF_A_CACHE : 2L * slots;
  }

  /** Code with this label may add the key. If that has less, a later removal tells something. */
  void willAdd(int key, Label label) {
    Part seen = findKey(key);
    Label first = seen == null ? null : seen.passing;
    if (first != null && !label.covers(first)) {
      synchronized (this) {
        Part part = findKey(key);
        if (part != null) {
          part.passing = null;
        }
      }
    }
  }

  synchronized Churn.Visit begin(Access access, Object map, int key) {
    return requireNonNull(churn)
        .begin(access, this, key, !requireNonNull(Bins.of(map)).mayHave(map, key));
  }

  synchronized void end(Churn.Visit visit) {
    requireNonNull(churn).end(visit);
  }

  private void sweep() {
    Object map = get();
    Bins bins = HeapBarriers.IN_CONTAINERS ? Bins.of(map) : null;
    @Nullable Part[] old = keys;
    Churn known = churn;
    if (map != null && bins != null && old != null) {
      if (known == null) {
        boolean churns = 2 * partsOf(old, part -> bins.mayHave(map, part.id)).size() < keyCount;
        churn = churns ? new Churn() : null;
      } else {
        Set<Integer> busy = known.keysInUse();
        List<Part> kept =
            partsOf(
                old,
                part ->
                    part.passing == null || busy.contains(part.id) || bins.mayHave(map, part.id));
        known.endRound(key -> stampOf(find(old[slot(key, old)], key)));
        keys = tableOf(kept, Integer.highestOneBit(kept.size() + FIRST_SWEEP));
        keyCount = kept.size();
      }
    }
    sweepAt = Math.max(FIRST_SWEEP, 2 * keyCount);
  }

  private static @Nullable Stamp stampOf(@Nullable Part part) {
    return part == null ? null : part.stamp;
  }

  private void addKey(Part part) {
    @Nullable Part[] table = keys;
    if (table == null) {
      table = new Part[4];
    } else if (keyCount >= table.length * 2) {
      table = tableOf(partsOf(table, all -> true), table.length * 4);
    }
    insert(table, part);
    keyCount++;
    keys = table;
  }

  private static List<Part> partsOf(@Nullable Part[] table, Predicate<Part> wanted) {
    List<Part> parts = new ArrayList<>();
    for (Part first : table) {
      for (Part part = first; part != null; part = part.next) {
        if (wanted.test(part)) {
          parts.add(part);
        }
      }
    }
    return parts;
  }

  private static @Nullable Part[] tableOf(List<Part> parts, int slots) {
    @Nullable Part[] table = new Part[slots];
    parts.forEach(part -> insert(table, part));
    return table;
  }

  private static void insert(@Nullable Part[] table, Part part) {
    int slot = slot(part.id, table);
    table[slot] = new Part(part.id, part.stamp, part.passing, table[slot]);
  }

  private static boolean covers(@Nullable Stamp stamp, Site site, Label label, long request) {
    return stamp != null && Stamp.raised(stamp, site, label, request) == stamp;
  }

  synchronized void forgetContents() {
    whole = null;
    anyKey = null;
    keys = null;
    keyCount = 0;
    sweepAt = FIRST_SWEEP;
    beganEmpty = true;
  }

  synchronized int stampedKeys() {
    return keys == null ? 0 : keyCount;
  }
}
