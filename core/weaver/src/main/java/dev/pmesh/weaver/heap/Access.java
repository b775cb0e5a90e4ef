package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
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
    if (write == Write.BEFORE) {
      stamp(receiver, key, value);
    }
    // A container tells nothing to code that only adds to it. A client may send what it holds.
    if (!backing.isContainer() || (write != Write.BEFORE && !keyed) || call.takesAFunction()) {
      read(receiver, key);
    }
    return write == Write.NEVER ? this : Shown.duringAWrite(backing.innermost(receiver), this);
  }

  @Override
  public Object callback(Object function, Object receiver, @Nullable Object key) {
    Object map = keyed && call.derived != null ? backing.hashTable(receiver) : null;
    if (map != null && isPlain(key) && CAPTURES_NOTHING.get(function.getClass())) {
      return deriving(function, map, key);
    }
    return call.between(() -> read(receiver, key), function, () -> stamp(receiver, key, null));
  }

  private static boolean isPlain(@Nullable Object key) {
    return key instanceof Class || (key != null && ThreadSlot.isScalar(key));
  }

  /**
   * If the function reads no data either, a later call here gets what it would have worked out
   * itself. Any other reader can tell that the key is there, and gains its label.
   */
  private Object deriving(Object function, Object map, @Nullable Object key) {
    long reads = Custody.reads();
    return call.between(
        () -> {},
        function,
        () ->
            Stamps.writeKey(
                map, key, Custody.reads() == reads ? requireNonNull(call.derived) : call));
  }

  @Override
  public void after(Object receiver, @Nullable Object key, @Nullable Object result) {
    if (result != receiver && call.isUsed()) {
      read(receiver, key);
    } else if (result == receiver && write == Write.IF_FLUENT) {
      stamp(receiver, key, null);
    }
    if (write == Write.BEFORE && call.takesAFunction()) {
      stamp(receiver, key, null);
    }
    if (empties) {
      Scratch.forgetIfEmpty(backing.root(receiver));
    }
  }

  private void read(Object receiver, @Nullable Object key) {
    Object map = keyed ? backing.hashTable(receiver) : null;
    if (map == null) {
      backing.read(receiver);
    } else {
      Stamp stamp = Stamps.ofKey(map, key);
      Actor.take(call.derived == null ? stamp : Stamp.without(stamp, call.derived));
    }
  }

  private void stamp(Object receiver, @Nullable Object key, @Nullable Object value) {
    if (Actor.labelOfWrites(Custody.peekZone()) == null) {
      return;
    }
    Object map = keyed ? backing.hashTable(receiver) : null;
    if (map != null) {
      Scratch.noteIfEmpty(map);
      if (value instanceof Sealed) {
        Stamps.writeKeys(map, call);
      } else {
        Stamps.writeKey(map, key, call);
      }
    } else if (!(value instanceof Sealed && (key == null || key == value))) {
      backing.write(receiver, call);
    }
  }
}
