package dev.pmesh.enforcer.internal.store;

import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.policy.Verdict;
import org.jspecify.annotations.Nullable;

/** What one version of the policy says of a store: its source, and whose each item is. */
public final class StoreRules implements Store.Rules {
  private final String name;
  private final Destination destination;
  private final Destination service;
  private final @Nullable Label source;
  private final Consent consent;

  /** What names the member of each item, if anything does. */
  private final @Nullable ItemSubject subject;

  /** Whether an item may be an aggregate of its writer's members. */
  private final boolean aggregates;

  public StoreRules(Policy policy, String name, String service) {
    this.name = name;
    this.destination = policy.destination(name);
    this.service = policy.destination(service);
    this.source = policy.source(name).orElse(null);
    this.consent = policy.consent();
    String by = consent.subject(name).orElse(null);
    this.aggregates = Consent.AGGREGATES.equals(by);
    this.subject = by == null || aggregates ? null : new ItemSubject(consent, by);
  }

  @Override
  public @Nullable Label source() {
    return source;
  }

  @Override
  public boolean isCompacted() {
    return destination.compacted();
  }

  public boolean survivesCompaction(Label label) {
    return destination.survivesCompaction(label);
  }

  @Override
  public boolean takes(Label label) {
    return survivesCompaction(label) && allows(label);
  }

  /** Whether both the store and this service may have a label. */
  public boolean allows(Label label) {
    return destination.check(label) == Verdict.ALLOW && service.check(label) == Verdict.ALLOW;
  }

  /** The same, where either may only observe. */
  public boolean letsThrough(Label label) {
    return destination.letsThrough(label) && service.letsThrough(label);
  }

  @Override
  public @Nullable String whyClosed() {
    return source == null || service.letsThrough(source) ? null : service.why(source).text();
  }

  /** Whether all items with the same label of their own are read alike. */
  public boolean goesByLabelsAlone() {
    return subject == null && !consent.hasErasures();
  }

  @Override
  public Label labelOf(Item item, Label own) {
    Label label = source == null ? own : own.join(source);
    if (subject != null && subject.isLeftToTheLabel(item)) {
      Subjects kept = consent.again(own).subjects();
      return label.apartFromConsent().about(kept.equals(Subjects.NOBODY) ? Subjects.UNKNOWN : kept);
    }
    if (consent.isUsed()) {
      boolean stands = source != null && (aggregates || subject != null);
      label = consent.again(stands ? Consent.covering(label, own) : label);
    }
    return onWrite(label, item);
  }

  /**
   * The same for the answer to a look-up. An erased member's key has no value whatever it had, so
   * that answer tells nothing of her.
   */
  public Label labelOfAnswer(Item item, Label own) {
    Label label = labelOf(item, own);
    return item.value() == null && namesErasedMember(item) ? label.apartFromConsent() : label;
  }

  /** Whether its key or field does, whatever its value. */
  public boolean namesErasedMember(Item item) {
    return subject != null && consent.hasErasures() && subject.isErased(item);
  }

  /** The label of what all items could have changed, from the store-wide one. */
  public Label labelOfAll(Label written) {
    return consent.ofUnknownMembers(name, source == null ? written : written.join(source));
  }

  /** The label under which an item is checked. It is its member's, and its writer's others'. */
  public Label onWrite(Label writers, Item item) {
    if (aggregates) {
      return consent.ofAggregates(name, writers);
    } else if (subject == null || subject.isLeftToTheLabel(item)) {
      return writers.portable().singledOut();
    }
    return subject.isNobody()
        ? consent.ofSource(name, writers)
        : writers.about(subject.of(item, writers.subjects()));
  }

  /** Those whose data an item holds beside its own member's. Readers cannot find these. */
  public Subjects strangers(Label writers, Item item) {
    return subject == null
            || !writers.subjects().hasMembers()
            || subject.isNobody()
            || subject.isLeftToTheLabel(item)
        ? Subjects.NOBODY
        : writers.subjects().besides(subject.of(item, writers.subjects()));
  }

  /** Whether an item's seal says whose it is, and so has all its members. */
  public boolean leavesMembersToTheLabel(Item item) {
    return subject == null || subject.isLeftToTheLabel(item);
  }

  /** What an item's seal holds of a label. */
  public Label stored(Label label, Item item) {
    if (leavesMembersToTheLabel(item)) {
      return label;
    }
    Subjects strangers = strangers(label, item);
    return strangers.hasMembers()
        ? label.withoutSubjects().about(strangers)
        : label.withoutSubjects();
  }

  /** The label under which the commit of items is checked. Their members were at the write. */
  public Label onCommit(Label deciders) {
    return subject == null ? deciders : deciders.apartFromConsent();
  }

  @Override
  public boolean hasErasedKeys() {
    return subject != null && consent.hasErasures();
  }

  /**
   * In a store with no entry under {@code subjects}, an item is hers if its label names her alone.
   */
  @Override
  public boolean isErased(Item item, Label label) {
    if (!consent.hasErasures()) {
      return false;
    } else if (subject == null) {
      return !aggregates && item.value() != null && consent.isErased(label.subjects());
    }
    return subject.isLeftToTheLabel(item)
        ? consent.isErased(label.subjects())
        : item.value() != null && subject.isErased(item);
  }
}
