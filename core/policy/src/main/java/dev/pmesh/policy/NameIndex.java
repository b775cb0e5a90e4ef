package dev.pmesh.policy;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds a name's position in a list. Every enforcer has one for 25,000 tables, and a hash map would
 * take five times the memory, in objects that each collection has to trace.
 */
final class NameIndex {
  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  /** Names with the same {@code hashCode} are easy to make, and would fill one run of slots. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private final List<String> names;

  /** Open addressing, at most half full. A slot holds a position plus one, or zero. */
  private final int[] slots;

  /** The names must be distinct. */
  NameIndex(List<String> names) {
    this.names = names;
    slots = new int[Integer.highestOneBit(names.size() | 1) * 4];
    for (int position = 0; position < names.size(); position++) {
      slots[slotOf(names.get(position))] = position + 1;
    }
  }

  /** The position, or -1. */
  int find(String name) {
    return slots[slotOf(name)] - 1;
  }

  private int slotOf(String name) {
    int mask = slots.length - 1;
    long hash = SEED;
    for (int i = 0; i < name.length(); i++) {
      hash = (Long.rotateLeft(hash, 23) ^ name.charAt(i)) * SPREAD;
    }
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && !names.get(slots[slot] - 1).equals(name)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
