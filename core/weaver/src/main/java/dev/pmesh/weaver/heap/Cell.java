package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Level;
import dev.pmesh.policy.Label;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** The stamps of one object. They are read with no lock. */
@SuppressWarnings("ReferenceEquality") // A stamp that a write does not raise stays the same object.
final class Cell extends WeakReference<Object> {
  /** Past this many, a map has one stamp for all its keys. A key takes about 150 bytes. */
  static final int MAX_KEYS = 100_000;

  final int hash;

  /** Of writes to the object as a whole. */
  private volatile @Nullable Stamp whole;

  private volatile @Nullable Part fields;

  /** Of the writes under all keys. */
  private volatile @Nullable Stamp anyKey;

  private volatile @Nullable Part @Nullable [] keys;
  private int keyCount;

  /** Whether the object was an empty buffer or collection when it was first stamped. */
  volatile boolean beganEmpty;

  /** Where a framework was last {@link Shown} the object, if one was. */
  volatile @Nullable Site shownAt;

  /** A field or a key, by hash code, in a chain. */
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

  Cell(Object holder, int hash) {
    super(holder);
    this.hash = hash;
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

  @Nullable Stamp ofField(int name) {
    Part part = find(fields, name);
    return part == null ? null : part.stamp;
  }

  @Nullable Stamp ofKey(int key) {
    Part part = findKey(key); // First, since a table that is dropped goes into the whole.
    return Stamp.both(whole, part == null ? null : part.stamp);
  }

  @Nullable Stamp ofAll() {
    Stamp all = Stamp.both(whole, anyKey);
    for (Part field = fields; field != null; field = field.next) {
      all = Stamp.both(all, field.stamp);
    }
    return all;
  }

  void write(Site site, Label label, @Nullable Level request) {
    if (!covers(whole, site, label, request)) {
      synchronized (this) {
        whole = Stamp.raised(whole, site, label, request);
      }
    }
  }

  void writeField(FieldSite site, Label label, @Nullable Level request) {
    if (covers(ofField(site.name), site, label, request)) {
      return;
    }
    synchronized (this) {
      Part part = find(fields, site.name);
      if (part == null) {
        fields = new Part(site.name, new Stamp(site, label, request, null), fields);
      } else {
        part.stamp = Stamp.raised(part.stamp, site, label, request);
      }
    }
  }

  /** For a write that shows only to those who list the keys. */
  synchronized void writeKeys(Site site, Label label, @Nullable Level request) {
    anyKey = Stamp.raised(anyKey, site, label, request);
  }

  void writeKey(int key, Site site, Label label, @Nullable Level request) {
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

  private static boolean covers(
      @Nullable Stamp stamp, Site site, Label label, @Nullable Level request) {
    return stamp != null && Stamp.raised(stamp, site, label, request) == stamp;
  }

  synchronized void forgetContents() {
    whole = null;
    anyKey = null;
    keys = null;
    keyCount = 0;
    beganEmpty = true;
  }
}
