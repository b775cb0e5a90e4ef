package dev.pmesh.enforcer.adapter;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads many items at the cost of few: each distinct label is judged once, the lease is read once,
 * and the blocks share a write to the audit. One thread uses it, for one batch after another.
 *
 * <p>{@link #refresh}, {@link #screen} each item, {@link #flush}, wait for the blocks, and {@link
 * #admit} the others straight before the application sees them. Screening permits nothing.
 */
@CheckReturnValue
public interface ReadBatch {
  /** One item, or several with the same label, that screening did not deny. */
  interface Screened {
    /** The label under which it is read. */
    Label label();
  }

  /**
   * Screens by the policy held now from here on. Call it before each round of screening.
   *
   * @return whether the policy or a member's choice has changed since the last call
   * @throws RefusedException if there is no lease
   */
  @CanIgnoreReturnValue
  boolean refresh();

  /** Judges an item as {@link Store#read} does. A block need not settle before {@link #flush}. */
  Decision<Screened> screen(Store store, Item item, byte @Nullable [] seal);

  /** The same as {@link Store#readLabelled} does. */
  Decision<Screened> screenLabelled(Store store, Item item, Label own);

  /** Sends the blocks so far to the audit, without waiting. */
  void flush();

  /**
   * Whether the rules allow this service a join of screened labels. If not, cut the batch short.
   */
  boolean fits(Label joined);

  /**
   * Whether the items would be admitted now, each by itself. If not, screen them again. Any thread
   * may ask.
   *
   * @throws RefusedException if there is no lease
   */
  boolean stands(List<Screened> items);

  /**
   * The check that counts. It raises the zone by all the items' labels, and is blocked if this
   * service may not have them together, or with the zone's. If they no longer {@linkplain #stands
   * stand}, it is refused for {@code STALE_POLICY}.
   */
  Decision<Void> admit(Zone zone, List<Screened> items);

  /**
   * The same for items that the application gets sealed, each under its own label. The zone gains
   * their categories, and none of their members.
   */
  Decision<Void> admitSealed(Zone zone, List<Screened> items);
}
