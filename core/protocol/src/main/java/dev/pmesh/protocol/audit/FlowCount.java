package dev.pmesh.protocol.audit;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How many transfers with one label went, or tried to go, from a source to a destination.
 *
 * @param through the other names under which a policy could label what was read: a table's columns,
 *     the views over it, and its former names
 * @param meaning a fingerprint of the names behind the label's ids, or null if it has none
 */
public record FlowCount(
    String source,
    List<String> through,
    String destination,
    Label label,
    Outcome outcome,
    long count,
    @Nullable Integer meaning) {

  /** Stands for the part of an exit's name that is left out, as it may be data. */
  public static final String UNLISTED = "(unlisted)";

  /** Copies the list. */
  public FlowCount {
    through = List.copyOf(through);
  }

  /** A flow with no fingerprint. An enforcer adds one as it reports the flow. */
  public FlowCount(
      String source,
      List<String> through,
      String destination,
      Label label,
      Outcome outcome,
      long count) {
    this(source, through, destination, label, outcome, count, null);
  }

  /** A flow whose source has one name. */
  public FlowCount(String source, String destination, Label label, Outcome outcome, long count) {
    this(source, List.of(), destination, label, outcome, count);
  }

  /** The same flow with another outcome and count. */
  public FlowCount with(Outcome other, long times) {
    return new FlowCount(source, through, destination, label, other, times, meaning);
  }

  /**
   * The same, with names as this policy spells them, and the fingerprint of what it calls the ids.
   * A source that it does not list keeps its qualifier, as nothing else tells what it is.
   */
  public FlowCount namedBy(Policy policy) {
    Qualifier kind = Qualifier.of(source);
    boolean unlisted = outcome == Outcome.UNSOURCED && !policy.destination(source).known();
    return new FlowCount(
        unlisted ? source : policy.shorten(source),
        through.stream().map(name -> policy.shorten(kind, name)).toList(),
        policy.shorten(destination),
        label,
        outcome,
        count,
        label.equals(Label.PUBLIC) || !policy.knows(label)
            ? meaning
            : Integer.valueOf(policy.meaning(label)));
  }

  /** Whether a destination takes public data though the policy does not list it. */
  public static boolean takesPublicUnlisted(String destination) {
    return Stream.of("log:", "port:", "file:", "process:", "net:" + UNLISTED)
        .anyMatch(destination::startsWith);
  }

  /**
   * False if the policy may have other names for its ids, as after the roots lost their state. With
   * no fingerprint, nobody can tell that it has not.
   */
  public boolean canBeNamedBy(Policy policy) {
    return meaning == null
        ? label.equals(Label.PUBLIC)
        : policy.knows(label) && policy.keepsMeaning(label, meaning);
  }

  /** What became of the transfers. Shadow outcomes are counted beside the real one. */
  public enum Outcome {
    ALLOWED,
    BLOCKED,
    /** Allowed now, but the candidate policy would block it. */
    SHADOW_BLOCKED,
    /** Blocked now, but the candidate policy would allow it. */
    SHADOW_ALLOWED,
    /** The source used the declassifier that the destination names, on this label. */
    DECLASSIFIED,
    /** Made of data that was there already: a join's whole result, or a table's own values. */
    DERIVED,
    /**
     * No data moved. The name is a store's, and {@code through} has all of a table's columns that
     * need no source, or nothing.
     */
    LISTED,
    /**
     * No data moved. The source is a table or column that has also had the names in {@code
     * through}.
     */
    RENAMED,
    /** Blocked, as the data had no label and no source. It is counted under the public label. */
    UNSOURCED,
    /** Blocked for a fault that no source mends, such as a damaged label. Counted as public too. */
    REJECTED,
    /** Blocked, as the source may not use a declassifier of the destination's name. */
    NOT_DECLASSIFIED,
    /** A statement ran on the policy's word that the functions in {@code through} are pure. */
    CALLED,
    /** Forbidden, and let through by a destination that only observes. */
    OBSERVED,
    /** A read of permitted rows left out those with this label. */
    OMITTED;

    /** The outcome for a report, in which all blocks are alike. */
    public Outcome shown() {
      return this == UNSOURCED || this == REJECTED || this == NOT_DECLASSIFIED ? BLOCKED : this;
    }

    /** Whether data was let through. */
    public boolean tookPlace() {
      return this == ALLOWED || this == OBSERVED || this == DECLASSIFIED || this == DERIVED;
    }

    /** Whether it says that data went, or tried to go, from one place to another. */
    public boolean isTransfer() {
      return this == ALLOWED
          || this == OBSERVED
          || shown() == BLOCKED
          || this == SHADOW_BLOCKED
          || this == SHADOW_ALLOWED;
    }
  }
}
