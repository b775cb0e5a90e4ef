package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import dev.pmesh.weaver.caches.CacheAccess;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Looks up the stamps of places, and stamps them for this thread. */
final class Stamps {
  private Stamps() {}

  static @Nullable Stamp ofField(Object holder, int name) {
    return Stamp.ofPart(ofAll(holder), name);
  }

  static @Nullable Stamp ofKey(Object map, @Nullable Object key) {
    long mark = Memory.LINKED.mark(map);
    if (mark != 0) {
      return ofOneKey(HeaderStamps.of(map, mark));
    }
    Cell cell = Cells.find(map);
    return cell == null ? null : ofOneKey(read(cell, Objects.hashCode(key)));
  }

  /** A reader that the stamp raises may go on to add the key, as it would have done without it. */
  private static @Nullable Stamp read(Cell cell, int key) {
    Stamp stamp = cell.ofKey(key);
    if (stamp != null && cell.churn != null) {
      cell.willAdd(key, ownLabel());
    }
    return stamp;
  }

  private static Label ownLabel() {
    return Objects.requireNonNullElse(Actor.labelOfWrites(), Label.PUBLIC);
  }

  /** As {@link #ofKey}, for a call that began in this round, and that no visit protects. */
  static @Nullable Stamp ofKeySince(Object map, @Nullable Object key, Churn.@Nullable Round round) {
    if (Memory.LINKED.mark(map) != 0) {
      return ofKey(map, key);
    }
    Cell cell = Cells.find(map);
    if (cell == null) {
      return null;
    }
    int hash = Objects.hashCode(key);
    Stamp kept = read(cell, hash);
    Churn churn = cell.churn;
    return ofOneKey(churn == null ? kept : Stamp.both(kept, churn.dropped(cell, hash, round)));
  }

  private static @Nullable Stamp ofOneKey(@Nullable Stamp written) {
    Stamp all = written;
    for (Stamp each = written; each != null; each = each.next()) {
      Label single = CacheAccess.ofOneKey(each.label());
      // A request may use a map of its own to make an aggregate.
      if (!single.equals(each.label()) && each.request() != Actor.request()) {
        all = new Stamp(each.site(), single, each.request(), all);
      }
    }
    return all;
  }

  static @Nullable Stamp ofAll(Object holder) {
    Stamp all = inTheTable(holder);
    for (long shadow : Shadows.of(holder.getClass())) {
      all = Stamp.both(all, Shadows.read(holder, shadow));
    }
    return all;
  }

  /** All those of an array, or of a container's contents. */
  static @Nullable Stamp inTheTable(Object holder) {
    long mark = Memory.LINKED.mark(holder);
    if (mark != 0) {
      return HeaderStamps.of(holder, mark);
    }
    Cell cell = Cells.find(holder);
    return cell == null ? null : cell.ofAll();
  }

  /**
   * Raises this thread by {@link #inTheTable}, as {@link Actor#take} or {@link Actor#pass} does.
   */
  static void read(Object holder, boolean forWovenCode) {
    if (Memory.LINKED.needsNoRead(holder)) {
      return;
    }
    long mark = Memory.LINKED.mark(holder);
    if (mark != 0) {
      HeaderStamps.read(holder, mark, forWovenCode);
    } else {
      Cell cell = Cells.find(holder);
      Actor.raise(cell == null ? null : cell.ofAll(), forWovenCode);
      if (cell != null && holder.getClass().isArray()) {
        HeaderStamps.admit(cell, holder);
      }
    }
  }

  /** The same for one key of a map. */
  static void readKey(Object map, @Nullable Object key, boolean forWovenCode) {
    Actor.raise(ofKey(map, key), forWovenCode);
    long mark = Memory.LINKED.mark(map);
    if (mark != 0) {
      HeaderStamps.read(map, mark, forWovenCode);
    }
  }

  static void writeField(Object holder, @Nullable Object value, FieldSite site) {
    Label label = Actor.labelOfWrites();
    if (label == null) {
      return;
    }
    long shadow = site.shadowIn(holder);
    if (shadow == Shadows.NONE) {
      Legends.stored(value);
      Cells.of(holder).write(site, label, Actor.request());
    } else if (site.isConstruction() || !Memory.LINKED.clearance().writeOwn(holder, shadow, site)) {
      // Its request has to store an object of its own before any other can have that.
      if (value != null && !Shadows.wasMadeBy(Actor.request(), holder, shadow)) {
        Legends.stored(value);
      }
      Shadows.write(holder, shadow, site, label, Actor.request());
    }
  }

  /** Any code is about to add this key to one of the JDK's hash maps, if it is not there. */
  static void willAdd(Object map, @Nullable Object key) {
    Cell cell = Cells.find(map);
    if (cell != null && cell.churn != null) {
      cell.willAdd(Objects.hashCode(key), ownLabel());
    }
  }

  static void writeKey(Object map, @Nullable Object key, Site site) {
    writeKey(map, key, site, null);
  }

  static void writeKey(Object map, @Nullable Object key, Site site, Churn.@Nullable Visit visit) {
    Label label = Actor.labelOfWrites();
    if (label != null && !HeaderStamps.write(map, site)) {
      Cells.of(map).writeKey(Objects.hashCode(key), site, label, Actor.request(), visit);
    }
  }

  /** For a write that shows only to those who list the keys. */
  static void writeKeys(Object map, Site site) {
    Stamp own = Actor.stamp(site);
    if (own != null) {
      Cells.of(map).writeKeys(site, own.label(), own.request());
    }
  }

  static void write(Object holder, Site site) {
    Label label = Actor.labelOfWrites();
    if (label != null && !HeaderStamps.write(holder, site)) {
      Cells.of(holder).write(site, label, Actor.request());
    }
  }
}
