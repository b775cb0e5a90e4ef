package dev.pmesh.kafka;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The labels that headers' bytes were found to stand for, so that a reader decodes and hashes each
 * once. It says nothing of a record's checksum, or of where a label may go. For one thread.
 */
final class KnownLabels {
  private static final int SLOT_BITS = 11;
  private static final int MAX_BYTES = 64;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record Known(byte[] bytes, long version, Label label) {}

  private final @Nullable Known[] slots = new Known[1 << SLOT_BITS];

  /** The label of a header's first bytes under this version, or null if it is not remembered. */
  @Nullable Label get(byte[] header, int length, Policy policy) {
    Known known = slots[slot(header, length)];
    return known != null
            && known.version == policy.version()
            && Arrays.equals(known.bytes, 0, known.bytes.length, header, 0, length)
        ? known.label
        : null;
  }

  void put(byte[] header, int length, Policy policy, Label label) {
    if (length <= MAX_BYTES) {
      slots[slot(header, length)] =
          new Known(Arrays.copyOf(header, length), policy.version(), label);
    }
  }

  private static int slot(byte[] header, int length) {
    int hash = 0;
    for (int i = 0; i < length; i++) {
      hash = hash * 31 + header[i];
    }
    return (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
