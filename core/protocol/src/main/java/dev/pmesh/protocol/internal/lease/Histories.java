package dev.pmesh.protocol.internal.lease;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Stretches;

/** Tells whether the roots' history has a position. No number or clock can, as those repeat. */
public final class Histories {
  /** A node that was away for more cold starts than this suspends the roots. */
  private static final int STRETCHES_KEPT = 500;

  private Histories() {}

  public static Position at(long stretch, long edition) {
    return Position.newBuilder().setStretch(stretch).setEdition(edition).build();
  }

  /** A proof that whoever has the key has vouched for the position. Zero if there is no key. */
  static long seal(ByteString key, Position position) {
    return key.isEmpty()
        ? 0
        : Hashing.hmacSha256(key.toByteArray())
            .newHasher()
            .putLong(position.getStretch())
            .putLong(position.getEdition())
            .hash()
            .asLong();
  }

  /** Whether all that was committed up to the position is, or will be, in this history. */
  public static boolean contains(Stretches history, Position position) {
    return position.getEdition() == 0
        || position.getStretch() == history.getCurrent()
        || history.getEndedList().stream()
            .anyMatch(
                end ->
                    end.getStretch() == position.getStretch()
                        && end.getEdition() >= position.getEdition());
  }

  /** Whether it contains the position, or an admin has resumed the roots since they lost it. */
  public static boolean accountsFor(Stretches history, Position position) {
    return position.getEdition() < history.getResumed() || contains(history, position);
  }

  /** The history after a cold start from a state with this edition. */
  public static Stretches begin(Stretches history, long edition, long stretch) {
    Stretches.Builder next = history.toBuilder().addEnded(at(history.getCurrent(), edition));
    if (next.getEndedCount() > STRETCHES_KEPT) {
      next.removeEnded(0);
    }
    return next.setCurrent(stretch).build();
  }
}
