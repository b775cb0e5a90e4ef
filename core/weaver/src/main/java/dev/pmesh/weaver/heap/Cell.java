package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** The stamps of one object. They are read with no lock. */
@SuppressWarnings("ReferenceEquality") // A stamp that a write does not raise stays the same object.
final class Cell extends WeakReference<Object> {
  /** Past this many, a map has one stamp for all its keys. A key takes about 150 bytes. */
  static final int MAX_KEYS = 100_000;

  /** Of writes to the object as a whole, and to the fields that have no shadow. */
  private volatile @Nullable Stamp whole;

  /** Of the writes under all keys. */
  private volatile @Nullable Stamp anyKey;

  private volatile @Nullable Part @Nullable [] keys;
  private int keyCount;

  /** Whether the object was an empty buffer or collection when it was first stamped. */
  volatile boolean beganEmpty;

  /** Where a framework was last {@link Shown} the object, if one was. */
  volatile @Nullable Site shownAt;

  /** A key, by hash code, in a chain. */
  private static final class Part {
    final int id;
    final @Nullable Part next;
    volatile Stamp stamp;

    Part(int id, Stamp stamp, @Nullable Part next) {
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
    return Stamp.both(Stamp.ofPart(whole, Site.WHOLE), part == null ? null : part.stamp);
  }

  @Nullable Stamp ofAll() {
    return Stamp.both(whole, anyKey);
  }

  void write(Site site, Label label, long request) {
    if (!covers(whole, site, label, request)) {
      synchronized (this) {
        whole = Stamp.raised(whole, site, label, request);
      }
    }
  }

  /** For a write that shows only to those who list the keys. */
  synchronized void writeKeys(Site site, Label label, long request) {
    anyKey = Stamp.raised(anyKey, site, label, request);
  }

  void writeKey(int key, Site site, Label label, long request) {
    Part seen = findKey(key);
    if (covers(seen == null ? whole : seen.stamp, site, label, request)) {
      return;
    }
    synchronized (this) {
      writeKeys(site, label, request);
      Part part = findKey(key);
      if (part != null) {
        part.stamp = Stamp.raised(part.stamp, site, label, request);
      } else if (keyCount < MAX_KEYS) {
        addKey(key, new Stamp(site, label, request, null));
      } else {
        for (Stamp each = anyKey; each != null; each = each.next()) {
          write(each.site(), each.label(), each.request());
        }
        keys = null;
      }
    }
  }

  private void addKey(int key, Stamp stamp) {
    @Nullable Part[] table = keys;
    if (table == null) {
      table = new Part[4];
    } else if (keyCount >= table.length * 2) {
      table = grown(table);
    }
    insert(table, key, stamp);
    keyCount++;
    keys = table;
  }

  private static @Nullable Part[] grown(@Nullable Part[] old) {
    @Nullable Part[] table = new Part[old.length * 4];
    for (Part first : old) {
      for (Part part = first; part != null; part = part.next) {
        insert(table, part.id, part.stamp);
      }
    }
    return table;
  }

  private static void insert(@Nullable Part[] table, int key, Stamp stamp) {
    table[slot(key, table)] = new Part(key, stamp, table[slot(key, table)]);
  }

  private static boolean covers(@Nullable Stamp stamp, Site site, Label label, long request) {
    return stamp != null && Stamp.raised(stamp, site, label, request) == stamp;
  }

  synchronized void forgetContents() {
    whole = null;
    anyKey = null;
    keys = null;
    keyCount = 0;
    beganEmpty = true;
  }

  synchronized int stampedKeys() {
    return keys == null ? 0 : keyCount;
  }
}
