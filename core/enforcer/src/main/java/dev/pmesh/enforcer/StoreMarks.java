package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.PeerMarks;
import org.jspecify.annotations.Nullable;

/**
 * A store's two store-wide labels: of all writes, and of all removals. The roots keep them, so no
 * restore of the store can lower them, and readers have copies as they do of peers' marks.
 */
final class StoreMarks extends PerVersion<Label, RuntimeException> {
  private final PeerMemory memory;
  private final String store;
  private final PeerMemory.Mark written;
  private final PeerMemory.Mark removed;

  StoreMarks(PeerMemory memory, String store) {
    this.memory = memory;
    this.store = store;
    this.written = PeerMemory.Mark.named("written/" + store);
    this.removed = PeerMemory.Mark.named("removed/" + store);
  }

  /** What roots that were restored may have lost of either: all that the store may hold. */
  @Override
  protected Label lookUp(Policy policy) {
    return policy.idsSetAside() == 0 || !policy.destination(store).known()
        ? Label.PUBLIC
        : PeerMarks.admitted(policy, store);
  }

  /** Returns once every reader will have these, and says whether that took a rise. */
  boolean raise(Policy policy, Label write, @Nullable Label removal) {
    boolean rose = memory.raise(policy, written, write.anonymous());
    return (removal != null && memory.raise(policy, removed, removal.anonymous())) || rose;
  }

  Label written(Policy policy) {
    return read(policy, written);
  }

  Label removed(Policy policy) {
    return read(policy, removed);
  }

  private Label read(Policy policy, PeerMemory.Mark mark) {
    // Raised, and not just joined, so that it outlasts a later tightening of the store.
    memory.raise(policy, mark, under(policy));
    return memory.read(policy, mark);
  }
}
