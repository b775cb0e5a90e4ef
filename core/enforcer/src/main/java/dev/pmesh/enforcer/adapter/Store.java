package dev.pmesh.enforcer.adapter;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A place that keeps items for later readers, and that only enforcers can read. The adapter keeps a
 * seal with each item, in one atomic write, and shows it again at each read. The store's source,
 * whose an item is, erasure, the store-wide label and observing are all decided here.
 *
 * <p>A write replaces a whole item. To change a part of one, {@link #read} it into the zone first.
 * No method waits for the record of a block.
 */
@CheckReturnValue
public interface Store {
  /** The write of one item, which has passed its check. */
  interface Write {
    /**
     * The bytes to keep with the item: its label, and a checksum that ties that to the store's name
     * and the item. Only its {@linkplain Item#fields fields} may have changed since the check.
     *
     * @throws IllegalArgumentException if it has another key or value
     */
    byte[] seal(Item item);

    /** What a transaction keeps of it. */
    Uncommitted inTransaction();
  }

  /** A write that waits for its commit. Like writes are equal, so a set of them stays small. */
  interface Uncommitted {
    /**
     * Whether the seal has all of a label that it can keep. Whether a transaction commits can
     * depend on all that the committing zone has read, so one whose write lacks that must abort.
     */
    boolean carries(Label label);

    /** Checks the label of the zone that commits it. Its member was checked with the write. */
    Decision<Void> checkCommit(Zone zone, Label label);
  }

  /** What one version of the policy says of a store. It permits nothing, and audits nothing. */
  interface Rules {
    /** The label that every read gets, if the policy gives one. */
    @Nullable Label source();

    /** Whether the policy calls it compacted, so that its source must cover every write. */
    boolean isCompacted();

    /** Whether this service may write a label here, and not just as an observer. */
    boolean takes(Label label);

    /** Why this service may not have the store's source, and so no item. Otherwise null. */
    @Nullable String whyClosed();

    /** The label under which an item is read: its own, the store's source, and its member. */
    Label labelOf(Item item, Label own);

    /** Whether a key or field may name an erased member. If not, no search need go through them. */
    boolean hasErasedKeys();

    /** Whether an item is an erased member's. A removal is not, as it tells readers to drop her. */
    boolean isErased(Item item, Label label);
  }

  /** With its qualifier. */
  String name();

  /**
   * Checks a write or removal. If the store keeps a store-wide label, the first write of a category
   * by any process waits for the roots, and for the readers to hear of it.
   *
   * @param label the zone's, read before the call
   */
  Decision<Write> prepare(Zone zone, Label label, Item item);

  /**
   * As {@link #prepare} for a write that is made later, so that it can fail now. Counts no flow.
   */
  Decision<Void> precheck(Zone zone, Label label, Item item);

  /** Checks the write of an item that has passed {@link #precheck}, under its final label. */
  Decision<Write> prepareChecked(Zone zone, Label label, Item item);

  /**
   * Seals a label with no check. That is only for a place which the policy does not list and which
   * may hold any label, such as a consumer group's notes. Its readers {@link #open} and {@link
   * #admit}, since every {@link #read} of such a place is blocked.
   *
   * @throws RefusedException if there is no lease
   * @throws IllegalStateException unless the store is append-only
   */
  byte[] sealUnchecked(Label label, Item item);

  /**
   * Checks a request that is about to go to the store's server, whose logs may keep its key or
   * pattern. That has the zone's label. It counts no flow, as nothing is stored.
   *
   * @param item has the key that is asked for, if there is just one
   */
  Decision<Void> ask(Zone zone, Item item);

  /**
   * Checks an item that has come from the store, and raises the zone if it may be shown. One whose
   * seal is missing or damaged is blocked. For many items, see {@link ReadBatch}.
   */
  Decision<Void> read(Zone zone, Item item, byte @Nullable [] seal);

  /** The same for one whose own label is known: {@linkplain #open opened}, or kept elsewhere. */
  Decision<Void> readLabelled(Zone zone, Item item, Label own);

  /**
   * The same for the news that a key has no item. That has the label of all removals, as the key
   * may be one of theirs. Ask once the store has answered.
   *
   * @throws IllegalStateException if the store is append-only
   */
  Decision<Void> readAbsence(Zone zone, Item item);

  /**
   * Whether an item that is written under a label will tell its readers no less than {@link
   * #readAbsence} would. Then a write may make it of nothing, as by an append, with no such read.
   * It is no check, and is false if that cannot be told now.
   *
   * @throws IllegalStateException if the store is append-only
   */
  boolean coversAbsence(Label label, Item item);

  /**
   * As {@link #read} for a count or anything else that any item could have changed. That has the
   * store-wide label, which covers all that was ever written, and is of unknown members.
   *
   * @throws IllegalStateException if the store is append-only
   */
  Decision<Void> readSummary(Zone zone);

  /**
   * As {@link #readSummary} for a listing. It gives the keys that may be shown, which leaves out
   * those of erased members.
   *
   * @param items need no values
   */
  <K> Decision<List<K>> readKeys(Zone zone, List<K> keys, Function<K, Item> items);

  /** Checks a label of data from here against this service alone, and raises no zone. */
  Decision<Void> admit(Label label, String reference);

  /**
   * The item's own label, or null if the seal is damaged, is another item's, or was made while the
   * policy's ids stood for other names. It is no check, and leaves the buffer as it is.
   *
   * @throws RefusedException if the label is newer than the policy held
   */
  @Nullable Label open(Item item, ByteBuffer seal);

  /**
   * The label under which a service that only observes takes an item with no valid one, once that
   * is in the audit. Null for any other service, which is to {@link #reject} the item.
   *
   * @throws RefusedException if the service observes, and has no lease or no audit
   */
  @Nullable Label observeUnlabelled(Item item, String fault);

  /** Blocks the read of an item by a rule of the adapter's, which must hold no member's data. */
  Denial reject(Item item, String rule);

  /**
   * By the policy held now.
   *
   * @throws RefusedException if there is no lease on it
   */
  Rules rules();
}
