package dev.pmesh.weaver.caches;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.heap.Stamped;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Reflected;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels of one cache's entries. An entry is recorded before it can be read, by its key's hash
 * and its value's identity, so the ledger keeps neither alive. An entry that it does not know has
 * the label of the whole cache, so it may forget any record.
 */
public final class Ledger {
  public static final String ORIGIN = "a cache";

  private static final int SLACK = 1024;
  private static final int MAX_BROWSERS = 256;
  private static final Pattern CACHE = Pattern.compile("\\.(caffeine|common)\\.cache\\.");
  private static final Pattern BETWEEN =
      Pattern.compile(
          "javax?\\.|jdk\\.|com\\.google\\.common\\.|com\\.github\\.benmanes\\.|org\\.springframework\\.(cache|aop)\\."
              + "|dev\\.pmesh\\.(enforcer|weaver\\.[a-z]+)\\.");
  private static final Ledger OF_PLUMBING = new Ledger();
  private static final Interner<Label> LABELS = Interners.newWeakInterner();
  private static final ConcurrentMap<Object, Ledger> LEDGERS = new MapMaker().weakKeys().makeMap();

  private final ConcurrentMap<Integer, Entry> entries = new ConcurrentHashMap<>();

  /** Keys with one hash share a record, so one of these may still be there under another key. */
  private final Set<Object> labelledValues =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private final Queue<Custody> browsers = EvictingQueue.create(MAX_BROWSERS);
  private final AtomicReference<@Nullable Thread> sweeper = new AtomicReference<>();
  private volatile Label whole = Label.PUBLIC;
  private volatile Custody writer = Custody.NONE;
  private volatile String origin = ORIGIN;
  private volatile int sweepAt = SLACK;
  private boolean byIdentity;

  /**
   * @param label that of the newest value
   * @param ever that of every value under keys with this hash
   */
  private record Entry(int value, Label label, Label ever) {}

  /** Null if the cache is plumbing, or nothing has been written since the agent started. */
  public static @Nullable Ledger find(Object cache) {
    Ledger ledger = LEDGERS.get(cache);
    return ledger == OF_PLUMBING ? null : ledger;
  }

  /** For a write, before the cache takes a lock. Null if the cache is plumbing. */
  public static @Nullable Ledger open(Map<?, ?> cache) {
    Ledger ledger = LEDGERS.get(cache);
    if (ledger == null) {
      LEDGERS.putIfAbsent(
          cache,
          Callers.plumbingBehind().filter(Ledger::keepsACache).isPresent()
              ? OF_PLUMBING
              : ofEarlierEntries(cache));
      return open(cache);
    }
    if (ledger == OF_PLUMBING) {
      return null;
    }
    ledger.sweepIfDue(cache);
    return ledger;
  }

  /** Plumbing that has no cache in a field is writing to one that it was handed. */
  private static boolean keepsACache(Class<?> writer) {
    try {
      return Stream.<Class<?>>iterate(
              writer.isHidden() ? writer.getNestHost() : writer,
              Objects::nonNull,
              Class::getEnclosingClass)
          .flatMap(type -> Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass))
          .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
          .anyMatch(field -> CACHE.matcher(field.getGenericType().getTypeName()).find());
    } catch (NoClassDefFoundError | TypeNotPresentException namesAnAbsentClass) {
      return false;
    }
  }

  private static Ledger ofEarlierEntries(Map<?, ?> cache) {
    Ledger ledger = new Ledger();
    // Caffeine's and Guava's ways to say that keys are weak.
    ledger.byIdentity =
        Reflected.field(cache, "keyReferenceQueue") != null
            || String.valueOf(Reflected.field(cache, "keyStrength")).equals("WEAK");
    cache.forEach((key, value) -> ledger.record(key, value, Label.PUBLIC, false));
    return ledger;
  }

  /**
   * This thread is about to store the value.
   *
   * @param conditional whether the cache may keep its present value instead
   */
  void write(@Nullable Object key, @Nullable Object value, boolean conditional) {
    if (!writer.hasZone()) {
      writer = Custody.current();
    }
    record(key, value, Mark.labelToGive(), conditional);
  }

  public void record(
      @Nullable Object key, @Nullable Object value, Label label, boolean conditional) {
    if (key == null || value == null) {
      return;
    }
    if (!whole.covers(label)) {
      raise(label);
    }
    Stamped.stored(value);
    int id = System.identityHashCode(value);
    entries.compute(
        hash(key),
        (hash, old) -> {
          Label ever = LABELS.intern(old == null ? label : old.ever.join(label));
          boolean labelledBefore =
              Label.PUBLIC.covers(label)
                  ? labelledValues.contains(value)
                  : !labelledValues.add(value);
          if (old == null || conditional || (labelledBefore && old.value != id)) {
            return new Entry(id, ever, ever);
          }
          return new Entry(
              id, LABELS.intern(old.value == id ? old.label.join(label) : label), ever);
        });
  }

  private int hash(Object key) {
    return byIdentity ? System.identityHashCode(key) : key.hashCode();
  }

  private synchronized void raise(Label label) {
    Label raised = whole.join(label);
    if (origin.equals(ORIGIN)) {
      origin = nameAfterWriter();
    }
    browsers.removeIf(browser -> !browser.raiseIfLive(raised, origin));
    whole = raised;
  }

  /** A cache has no name, so it is known by the code that first stores labelled data in it. */
  private static String nameAfterWriter() {
    return Callers.walk(
            frames ->
                frames
                    .filter(frame -> !BETWEEN.matcher(frame.getClassName()).lookingAt())
                    .findFirst())
        .map(
            frame ->
                "%s, first labelled by %s.%s:%d"
                    .formatted(
                        ORIGIN, frame.getClassName(), frame.getMethodName(), frame.getLineNumber()))
        .orElse(ORIGIN);
  }

  /** For the trail of a zone that reads an entry. */
  static String originOf(Object cache) {
    Ledger ledger = find(cache);
    return ledger == null ? ORIGIN : ledger.origin;
  }

  /** The label of an entry. Without a value, that of all values under the key. */
  public Label labelOf(@Nullable Object key, @Nullable Object value) {
    Entry entry = key == null ? null : entries.get(hash(key));
    if (entry == null) {
      return whole;
    }
    return value != null && entry.value == System.identityHashCode(value)
        ? entry.label
        : entry.ever;
  }

  /** The label of all that the cache has held. */
  Label whole() {
    return whole;
  }

  /** This thread is about to go through the entries, and may meet some that are written later. */
  public synchronized Label browse() {
    browsers.add(Custody.current());
    return whole;
  }

  /** For the cache's own work on entries with the given label, which is part of no request. */
  public Custody apart(Label label) {
    Custody here = Custody.current();
    return (here.hasZone() ? here : writer).apart(label, ORIGIN);
  }

  boolean isSweeping() {
    return sweeper.get() == Thread.currentThread();
  }

  int size() {
    return entries.size();
  }

  /** Forgets the keys that have left the cache. */
  @SuppressWarnings("ReferenceEquality")
  private void sweepIfDue(Map<?, ?> cache) {
    if (entries.size() < sweepAt || !sweeper.compareAndSet(null, Thread.currentThread())) {
      return;
    }
    try {
      // A key that is written meanwhile has a new record, which stays.
      Map<Integer, Entry> stale = new HashMap<>(entries);
      for (Object key : cache.keySet()) {
        stale.remove(hash(key));
      }
      stale.forEach(
          (hash, old) -> entries.computeIfPresent(hash, (h, now) -> now == old ? null : now));
      sweepAt = entries.size() * 3 / 2 + SLACK;
    } finally {
      sweeper.set(null);
    }
  }
}
