package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.StoreMark;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A store's two store-wide labels: of all writes, and of all removals. The roots keep them, so no
 * restore of the store can lower them, and readers have copies as they do of peers' marks.
 */
final class StoreMarks extends PerVersion<StoreMarks.Keys, RuntimeException> {
  record Keys(PeerMemory.Mark written, PeerMemory.Mark removed) {}

  /** What one copy of all marks says under one version. */
  record Labels(Map<String, Label> copy, long version, Label written, Label removed) {}

  private final PeerMemory memory;
  private final String store;

  // Written without a lock: any reader may work it out again.
  private @Nullable Labels last;

  StoreMarks(PeerMemory memory, String store) {
    this.memory = memory;
    this.store = store;
  }

  @Override
  protected Keys lookUp(Policy policy) {
    return new Keys(keysOf(StoreMark.WRITTEN, policy), keysOf(StoreMark.REMOVED, policy));
  }

  private PeerMemory.Mark keysOf(StoreMark mark, Policy policy) {
    return new PeerMemory.Mark(mark.key(policy, store), mark.knownKey(policy, store));
  }

  /** Returns once every reader will have these, and says whether that took a rise. */
  boolean raise(Policy policy, Label write, @Nullable Label removal) {
    Keys keys = under(policy);
    boolean rose = memory.raise(policy, keys.written, write.anonymous());
    return (removal != null && memory.raise(policy, keys.removed, removal.anonymous())) || rose;
  }

  /** As they were when the caller's answer arrived, or later. */
  @SuppressWarnings("ReferenceEquality") // A copy is replaced, and never changed.
  Labels read(Policy policy) {
    Map<String, Label> copy = memory.freshCopy(policy);
    Labels known = last;
    if (known == null || known.copy != copy || known.version != policy.version()) {
      known =
          new Labels(
              copy,
              policy.version(),
              StoreMark.WRITTEN.of(copy, policy, store),
              StoreMark.REMOVED.of(copy, policy, store));
      last = known;
    }
    return known;
  }
}
