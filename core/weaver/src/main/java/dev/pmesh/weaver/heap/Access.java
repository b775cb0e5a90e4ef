package dev.pmesh.weaver.heap;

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
    return this;
  }

  @Override
  public Object callback(Object function, Object receiver, @Nullable Object key) {
    return call.between(() -> read(receiver, key), function, () -> stamp(receiver, key, null));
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
      Actor.take(Stamps.ofKey(map, key));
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
