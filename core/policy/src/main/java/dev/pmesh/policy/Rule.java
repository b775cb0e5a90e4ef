package dev.pmesh.policy;

import static dev.pmesh.policy.Consent.AGGREGATES;
import static dev.pmesh.policy.Consent.NONE;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of a policy, as written. Its lists are sorted and hold no name twice. */
public sealed interface Rule {
  /** The rule much as a policy file has it. */
  default String text() {
    return RuleFields.show(this);
  }

  /** A purpose. One that a later version leaves out is retired, and keeps its id. */
  record Purpose(boolean retired) implements Rule {}

  /** A category. {@code allow} is null where the policy omits it. */
  record Category(String owner, @Nullable List<String> allow, List<String> deny, boolean retired)
      implements Rule {
    /** Whether this rule by itself keeps a purpose from the category and its descendants. */
    public boolean bars(String purpose) {
      return Names.hits(deny, purpose) || (allow != null && !Names.covers(allow, purpose));
    }
  }

  /** Purposes denied to labels that hold all of some categories. */
  record Combination(List<String> allOf, List<String> deny) implements Rule {
    /** Whether it denies any of a destination's purposes. */
    public boolean deniesAny(List<String> purposes) {
      return purposes.stream().anyMatch(purpose -> Names.hits(deny, purpose));
    }
  }

  /**
   * A destination. It is a carrier if it has no purposes.
   *
   * @param stateless the word that a peer with no enforcer gives nothing back to a later request
   * @param emptied how often such a peer has lost all that it was sent
   * @param oneLabel whether all that leaves a process of this service carries all that it has held
   * @param observe whether what the rules forbid is audited and let through
   * @param noAgent whether a process of this service may run its enforcer without the agent
   */
  record Place(
      Kind kind,
      List<String> purposes,
      boolean compacted,
      boolean stateless,
      int emptied,
      boolean oneLabel,
      boolean observe,
      boolean noAgent)
      implements Rule {
    public Place(
        Kind kind,
        List<String> purposes,
        boolean compacted,
        boolean stateless,
        int emptied,
        boolean oneLabel,
        boolean observe) {
      this(kind, purposes, compacted, stateless, emptied, oneLabel, observe, false);
    }

    /** Whether it may hold any valid label. */
    public boolean carrier() {
      return purposes.isEmpty();
    }

    Place observing(boolean only) {
      return new Place(kind, purposes, compacted, stateless, emptied, oneLabel, only, noAgent);
    }

    /** Whether a peer with no enforcer can be sent anything under this entry. */
    public boolean mayBePeer() {
      return !carrier() && !kind.isStore();
    }
  }

  /**
   * The label of a source. {@code purposes} is null where none are declared.
   *
   * @param absent the word that no table, column or topic need have its name
   */
  record Source(List<String> categories, @Nullable List<String> purposes, boolean absent)
      implements Rule {
    public Source(List<String> categories, @Nullable List<String> purposes) {
      this(categories, purposes, false);
    }
  }

  /** A declassifier. */
  record Release(List<String> by, List<String> remove, List<String> add, List<String> approvedBy)
      implements Rule {}

  /** An assertion that a category reaches no such purpose, except through these declassifiers. */
  record Never(String category, List<String> reaches, List<String> except) implements Rule {}

  /** The word that a database function depends on its arguments alone, and changes nothing. */
  record Pure() implements Rule {}

  /** The word that a reader of permitted rows may notice which rows gain a category. */
  record OptOut() implements Rule {}

  /** The word that a class, or a package's classes, carry no data from one request to another. */
  record Exempt() implements Rule {}

  /**
   * A purpose that each member decides on.
   *
   * @param optIn whether a member who has not chosen is left out
   * @param maxAgeSeconds for how long an aggregate may be used after its members were screened
   */
  record Consent(boolean optIn, long maxAgeSeconds) implements Rule {}

  /** What names the member in a store or route: a column, the key, a header, or none. */
  record Subject(String by) implements Rule {
    /** Whether it says more than that the items are nobody's, or aggregates. */
    public boolean namesAMember() {
      return !by.equals(NONE) && !by.equals(AGGREGATES);
    }
  }

  /**
   * What the memory of some services may lack, since a source gained it after they had read. It
   * concerns their processes that began under a version before {@code since}. No text has this
   * rule: the roots add it.
   *
   * @param lacks if it has neither categories nor purposes, the data lacks its members
   */
  record Outdated(long since, List<String> services, Source lacks) implements Rule {}
}
