package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Legend}s of all requests. They lie here as bytes, since the collector would
 * copy objects again and again.
 */
final class RecentLegends {
  static final int SLOTS = 1 << 15;

  /** Enough for a label with a few members. The first byte is its length. */
  private static final int SLOT_BYTES = 64;

  private static final long[] KEYS = new long[SLOTS];
  private static final int[] EXTENTS = new int[SLOTS];
  private static final byte[] LABELS = new byte[SLOTS * SLOT_BYTES];

  /** Those that fit no slot. One may have 16,384 members. */
  private static final @Nullable Legend[] LARGE = new Legend[256];

  private static int next;
  private static int nextLarge;

  private RecentLegends() {}

  /** Gives its slot, or less than zero if it is kept as it is. */
  static int add(Legend legend) {
    byte[] bytes = legend.label.subjects().isRoster() ? null : legend.label.encode();
    synchronized (RecentLegends.class) {
      if (bytes == null || bytes.length >= SLOT_BYTES) {
        LARGE[nextLarge++ & (LARGE.length - 1)] = legend;
        return -1;
      }
      int slot = next++ & (SLOTS - 1);
      KEYS[slot] = legend.key();
      EXTENTS[slot] = legend.extent;
      LABELS[slot * SLOT_BYTES] = (byte) bytes.length;
      System.arraycopy(bytes, 0, LABELS, slot * SLOT_BYTES + 1, bytes.length);
      return slot;
    }
  }

  /** The legend's extent has become final. */
  static synchronized void close(int slot, Legend legend) {
    if (slot >= 0 && KEYS[slot] == legend.key() && EXTENTS[slot] < 0) {
      EXTENTS[slot] = legend.extent;
    }
  }

  static synchronized @Nullable Legend find(long key) {
    for (Legend large : LARGE) {
      if (large != null && large.has(key)) {
        return large;
      }
    }
    for (int age = 1; age <= SLOTS; age++) {
      int slot = (next - age) & (SLOTS - 1);
      if (Legend.has(KEYS[slot], EXTENTS[slot], key)) {
        Label label = Label.decode(LABELS, slot * SLOT_BYTES + 1, LABELS[slot * SLOT_BYTES]);
        return new Legend((int) (key >>> Integer.SIZE), (int) KEYS[slot], EXTENTS[slot], label);
      }
    }
    return null;
  }
}
