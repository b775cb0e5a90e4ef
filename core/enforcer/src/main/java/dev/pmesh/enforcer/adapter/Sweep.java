package dev.pmesh.enforcer.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.internal.store.Stamp;
import dev.pmesh.enforcer.internal.store.StoreRules;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Subjects;
import org.jspecify.annotations.Nullable;

/** Tells an operator's tool, which has no enforcer, whose the items of one {@link Store} are. */
public final class Sweep {
  /** What an erasure is to do with an item. */
  public enum Finding {
    /** It is an erased member's, so delete it. */
    ERASED,
    /** It is another member's or nobody's. */
    KEPT,
    /** It may be anybody's, so the erasure is not complete. */
    UNSURE
  }

  /**
   * What an erasure did in one store.
   *
   * @param unsure the items that may be anybody's
   */
  public record Tally(long deleted, long unsure) {
    /** That of one item. */
    public static Tally of(Finding finding) {
      return new Tally(finding == Finding.ERASED ? 1 : 0, finding == Finding.UNSURE ? 1 : 0);
    }

    public Tally plus(Tally other) {
      return new Tally(deleted + other.deleted, unsure + other.unsure);
    }
  }

  private final Policy policy;
  private final StoreRules rules;
  private final byte[] sealedName;
  private final @Nullable String subject;

  /** Takes a policy with the members' choices, and the store's name with its qualifier. */
  public Sweep(Policy policy, String store) {
    this.policy = policy;
    this.rules = new StoreRules(policy, store, store);
    this.sealedName = Qualifier.bare(store).getBytes(UTF_8);
    this.subject = policy.consent().subject(store).orElse(null);
  }

  /** Whether the policy says that no item is a single member's, so that none need be looked at. */
  public boolean isNobodys() {
    return Consent.NONE.equals(subject) || Consent.AGGREGATES.equals(subject);
  }

  /** The item's own label, or null if its seal is missing, damaged or another item's. */
  public @Nullable Label open(Item item, byte @Nullable [] seal) {
    if (seal == null) {
      return null;
    }
    try {
      Stamp stamp = Stamp.in(sealedName, seal, 0, seal.length);
      return stamp.seals(seal, seal.length, item) && policy.keepsMeaning(stamp.label, stamp.meaning)
          ? stamp.label
          : null;
    } catch (LabelFormatException damaged) {
      return null;
    }
  }

  /** Goes by the rule that blocks readers, so that all which is deleted was unreadable already. */
  public Finding judge(Item item, byte @Nullable [] seal) {
    Label own = open(item, seal);
    Label label = rules.labelOf(item, own == null ? Label.PUBLIC : own);
    if (rules.isErased(item, label)) {
      return Finding.ERASED;
    } else if (isNobodys() || !policy.consent().isUsed()) {
      return Finding.KEPT;
    }
    Subjects whose = (subject == null ? label : rules.onWrite(Label.PUBLIC, item)).subjects();
    boolean known = whose.equals(Subjects.NOBODY) || whose.only().isPresent();
    return known && (own != null || subject != null) ? Finding.KEPT : Finding.UNSURE;
  }
}
