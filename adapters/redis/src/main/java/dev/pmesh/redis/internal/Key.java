package dev.pmesh.redis.internal;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** One key of one command, and what the script is to expect of it. */
final class Key {
  static final byte[] NOTHING = {};

  /** A state that no key has. */
  static final byte[] UNSEEN = {'-'};

  /** That of a key which its own transaction has removed, so that its absence is no news. */
  private static final byte[] REMOVED = {'0'};

  enum Use {
    READ,
    /** Read, and then written. */
    CHANGED,
    /** Written, whatever it had. */
    REPLACED
  }

  final Store store;
  final KeyItem item;
  final Use use;

  /** Its place among the command's arguments. */
  final int index;

  /** What the script last found, which is nothing if the key was absent. */
  byte[] state = UNSEEN;

  /** Whether its transaction has replaced it before, so that what it had then does not count. */
  boolean renewed;

  /** What a write leaves on it. */
  byte[] seal = NOTHING;

  Key(Store store, byte[] name, int index, Use use) {
    this.store = store;
    this.item = KeyItem.of(name);
    this.index = index;
    this.use = use;
  }

  boolean isSeen() {
    return !Arrays.equals(state, UNSEEN);
  }

  private boolean isThere() {
    return state.length > 0 && !Arrays.equals(state, REMOVED);
  }

  private void readAbsence(Zone zone) {
    if (!Arrays.equals(state, REMOVED)) {
      Denied.unless(store.readAbsence(zone, item.absent()));
    }
  }

  /** Raises a zone by all that the key's state can tell. */
  void readState(Zone zone) {
    if (isThere()) {
      Denied.unless(store.read(zone, item, Stored.sealOfState(state)));
    } else {
      readAbsence(zone);
    }
  }

  /** Gives the value of a string as it is stored, or the lack of one. */
  Object readString(Zone zone, Object reply) {
    if (!(reply instanceof byte[] stored)) {
      // MGET gives nil for a collection too, and a transaction has judged only that one's label.
      if (isSeen()) {
        readState(zone);
      } else {
        readAbsence(zone);
      }
      return reply;
    }
    int start = Stored.valueAt(stored);
    Denied.unless(store.read(zone, item, Stored.seal(stored, start)));
    return ByteBuffer.wrap(stored, start, stored.length - start);
  }

  /**
   * Reads whether a delete counts it. An erased member's key counts as absent, so that to delete it
   * tells nothing of her.
   */
  boolean readCounted(Zone zone) {
    if (!isThere() || isErased()) {
      readAbsence(zone);
      return false;
    }
    readState(zone);
    return true;
  }

  private boolean isErased() {
    Label own = store.open(item, ByteBuffer.wrap(state, 1, state.length - 1));
    Store.Rules rules = store.rules();
    return rules.isErased(item, rules.labelOf(item, own == null ? Label.PUBLIC : own));
  }
}
