package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call that reads or writes its receiver as one place, or as one for each key.
 *
 * @param empties whether the receiver may be empty afterwards
 */
record Access(Call call, Backing backing, Write write, boolean keyed, boolean empties)
    implements Effect {
  private static final ClassValue<Boolean> CAPTURES_NOTHING =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> function) {
          return function.isHidden() && function.getDeclaredFields().length == 0;
        }
      };

  /** When the receiver is stamped. */
  enum Write {
    NEVER,
    BEFORE,
    /** When the function that it was given has worked out a value, as on a cache's miss. */
    BY_CALLBACK,
    /** If it returns itself, as a builder does. An object that cannot change returns another. */
    IF_FLUENT
  }

  @Override
  public @Nullable Effect before(Object receiver, @Nullable Object key, @Nullable Object value) {
    Object contents = write == Write.NEVER ? null : backing.plainContents(receiver);
    if (contents != null) {
      if (value instanceof Sealed) {
        HeaderStamps.makeRoom(contents);
      } else if (!empties && isStampedAsOwn(contents)) {
        return beforeInItsOwn(receiver);
      }
    }
    if (write != Write.NEVER && call.stores) {
      keepLegends(key, value);
    }
    Churn.Visit visit = keyed && write != Write.NEVER ? visit(receiver, key) : null;
    if (write == Write.BEFORE) {
      stamp(receiver, key, value, visit);
    } else if (keyed) {
      stampTheOrder(receiver);
    }
    // A container tells nothing to code that only adds to it. A client may send what it holds.
    if (!backing.isContainer() || (write != Write.BEFORE && !keyed) || call.takesAFunction()) {
      read(receiver, key, false);
    }
    return write == Write.NEVER
        ? this
        : Shown.duringAWrite(backing.innermost(receiver), visit == null ? this : visit);
  }

  @Override
  public @Nullable Shortcut shortcut() {
    if (empties || (call.storesItsFunctionsResult() && write != Write.BEFORE)) {
      return null;
    }
    if (write != Write.BEFORE) {
      return new Shortcut(Shortcut.READ, backing, this, write == Write.NEVER);
    }
    boolean reads = !backing.isContainer() || call.takesAFunction();
    return new Shortcut(
        Shortcut.STAMPED | (reads ? Shortcut.READ : 0),
        backing,
        call.isUsed() || call.takesAFunction() ? this : null,
        !call.takesAFunction());
  }

  private void keepLegends(@Nullable Object first, @Nullable Object last) {
    if (call.takesContents) {
      Legends.storedFrom(last);
    } else if (!call.takesAFunction()) {
      Legends.stored(last);
    }
    if (first != last) {
      Legends.stored(first);
    }
  }

  private boolean isStampedAsOwn(Object contents) {
    return Memory.LINKED.mark(contents) != 0
        && (Memory.LINKED.needsNoWrite(contents)
            || (write == Write.BEFORE && HeaderStamps.write(contents, call)));
  }

  /** The request's own container is one place, and has the request's label already. */
  private @Nullable Effect beforeInItsOwn(Object receiver) {
    if (write != Write.BEFORE || call.takesAFunction()) {
      backing.read(receiver);
    }
    return write == Write.BEFORE && !call.isUsed() && !call.takesAFunction() ? null : this;
  }

  /** The order of a map's keys may tell which of them were looked up. */
  private void stampTheOrder(Object receiver) {
    Object map = backing.innermost(receiver);
    if (Memory.LINKED.isOrderedByUse(map) && !call.name().startsWith("contains")) {
      Stamps.writeKeys(map, call.ofOrder());
    }
  }

  private Churn.@Nullable Visit visit(Object receiver, @Nullable Object key) {
    Object map = backing.hashTable(receiver);
    Cell cell = map == null ? null : Cells.find(map);
    return map == null || cell == null || cell.churn == null
        ? null
        : cell.begin(this, map, Objects.hashCode(key));
  }

  @Override
  public Object callback(Object function, Object receiver, @Nullable Object key) {
    return callback(function, receiver, key, null);
  }

  Object callback(
      Object function, Object receiver, @Nullable Object key, Churn.@Nullable Visit visit) {
    Object map = keyed && call.derived != null ? backing.hashTable(receiver) : null;
    if (map != null && isPlain(key) && CAPTURES_NOTHING.get(function.getClass())) {
      return deriving(function, map, key, visit);
    }
    return call.between(
        () -> read(receiver, key, false), function, () -> stamp(receiver, key, null, visit));
  }

  private static boolean isPlain(@Nullable Object key) {
    return key instanceof Class || (key != null && ThreadSlot.isScalar(key));
  }

  /**
   * If the function reads no data either, a later call here gets what it would have worked out
   * itself. Any other reader can tell that the key is there, and gains its label.
   */
  private Object deriving(
      Object function, Object map, @Nullable Object key, Churn.@Nullable Visit visit) {
    long reads = Custody.reads();
    return call.between(
        () -> {},
        function,
        () ->
            Stamps.writeKey(
                map, key, Custody.reads() == reads ? requireNonNull(call.derived) : call, visit));
  }

  @Override
  public void after(Object receiver, @Nullable Object key, @Nullable Object result) {
    after(receiver, key, result, null);
  }

  void after(
      Object receiver, @Nullable Object key, @Nullable Object result, Churn.@Nullable Visit visit) {
    if (call.derived != null && Memory.LINKED.mark(backing.innermost(receiver)) == 0) {
      HeaderStamps.share(result);
    }
    if (call.storesItsFunctionsResult() && Memory.LINKED.mark(backing.innermost(receiver)) == 0) {
      Legends.stored(result);
    }
    if (result != receiver && call.isUsed()) {
      read(receiver, key, write != Write.NEVER && visit == null);
    } else if (result == receiver && write == Write.IF_FLUENT) {
      stamp(receiver, key, null, visit);
    }
    if (write == Write.BEFORE && call.takesAFunction()) {
      stamp(receiver, key, null, visit);
    }
    if (empties) {
      Scratch.forgetIfEmpty(backing.root(receiver));
    }
  }

  /** A write that began before its map had a {@link Churn} may have been overtaken by a sweep. */
  private void read(Object receiver, @Nullable Object key, boolean afterAnUnseenWrite) {
    Object map = keyed ? backing.hashTable(receiver) : null;
    if (map == null) {
      backing.read(receiver);
    } else if (Memory.LINKED.mark(map) != 0) {
      if (!Memory.LINKED.needsNoRead(map)) {
        Stamps.readKey(map, key, true);
      }
    } else {
      Stamp stamp = afterAnUnseenWrite ? Stamps.ofKeySince(map, key, null) : Stamps.ofKey(map, key);
      Actor.take(call.derived == null ? stamp : Stamp.without(stamp, call.derived));
    }
  }

  private void stamp(
      Object receiver, @Nullable Object key, @Nullable Object value, Churn.@Nullable Visit visit) {
    if (Actor.labelOfWrites() == null) {
      return;
    }
    Object map = keyed ? backing.hashTable(receiver) : null;
    if (map != null && (value instanceof Sealed || !Memory.LINKED.needsNoWrite(map))) {
      Scratch.noteIfEmpty(map, call);
      if (value instanceof Sealed) {
        Stamps.writeKeys(map, call);
      } else {
        Stamps.writeKey(map, key, call, visit);
      }
    } else if (map == null && !(value instanceof Sealed && (key == null || key == value))) {
      backing.write(receiver, call);
    }
  }
}
