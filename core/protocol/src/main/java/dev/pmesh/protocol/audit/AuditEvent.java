package dev.pmesh.protocol.audit;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that must be on disk before its effect is visible. It never holds the data itself.
 *
 * @param label the data's label, or null if that was missing or damaged
 * @param source where the data was: a service, topic or table
 * @param destination where it was going, or the declassifier's name
 * @param rule the rule that decided
 * @param reference the request id or offset
 * @param trail where the zone's label rose, oldest first; for a waiver, what is {@link #waived}
 * @param count how many rows or records the event stands for
 * @param meaning a fingerprint of the names behind its labels' ids, or null if it has none
 */
public record AuditEvent(
    Kind kind,
    @Nullable Label label,
    String source,
    String destination,
    String rule,
    long policyVersion,
    String reference,
    List<Entry> trail,
    long count,
    @Nullable Integer meaning) {

  /** For how long an {@linkplain Kind#OBSERVED observation} stands for its flow. */
  public static final Duration OBSERVATION_STANDS = Duration.ofMinutes(1);

  /** The origin of the label that work in no zone is observed under. */
  public static final String WORK_IN_NO_ZONE = "work in no zone";

  /** The rule of work that was observed in no zone. */
  public static final String NO_ZONE = "no zone";

  /** The rule of data that has no label, and that no source gives one. */
  public static final String NO_SOURCE = "no source";

  /** An event with no fingerprint. An enforcer adds one as it records the event. */
  public AuditEvent(
      Kind kind,
      @Nullable Label label,
      String source,
      String destination,
      String rule,
      long policyVersion,
      String reference,
      List<Entry> trail,
      long count) {
    this(kind, label, source, destination, rule, policyVersion, reference, trail, count, null);
  }

  /** Drops the subjects. A null text counts as empty, since it must not cost the record. */
  public AuditEvent {
    label = label == null ? null : label.withoutSubjects();
    source = Strings.nullToEmpty(source);
    destination = Strings.nullToEmpty(destination);
    rule = Strings.nullToEmpty(rule);
    reference = Strings.nullToEmpty(reference);
    trail = List.copyOf(trail);
  }

  /** Whether it is the observation of something that could not be traced. That has no trail. */
  public boolean isUntraced() {
    return kind == Kind.OBSERVED && trail.isEmpty();
  }

  /** Whether this is its source, one of several that are named together, or in its trail. */
  public boolean isFrom(String name) {
    return Stream.concat(Stream.of(source), trail.stream().map(Entry::origin))
        .anyMatch(
            origin -> origin.equals(name) || Splitter.on(" + ").splitToList(origin).contains(name));
  }

  /** The names of what a waiver is for. Other records, and the first waivers, have only a label. */
  public List<String> waived() {
    return kind == Kind.WAIVER ? trail.stream().map(Entry::origin).toList() : List.of();
  }

  /**
   * The same, with names as this policy spells them, and the fingerprint of what it calls the ids
   * if it knows them all.
   */
  public AuditEvent namedBy(Policy policy) {
    return new AuditEvent(
        kind,
        label,
        policy.shorten(source),
        policy.shorten(destination),
        rule,
        policyVersion,
        reference,
        trail,
        count,
        meaningIn(policy));
  }

  /**
   * False if the policy may have other names for its ids, as after the roots lost their state. With
   * no fingerprint, nobody can tell that it has not.
   */
  public boolean canBeNamedBy(Policy policy) {
    if (meaning == null) {
      return label == null || label.equals(Label.PUBLIC) || !waived().isEmpty();
    }
    return meaning.equals(meaningIn(policy));
  }

  private @Nullable Integer meaningIn(Policy policy) {
    if (label == null || !policy.knows(label)) {
      return null;
    }
    int all = policy.meaning(label);
    for (Entry entry : trail) {
      if (!policy.knows(entry.label())) {
        return null;
      }
      all = 31 * all + policy.meaning(entry.label());
    }
    return all;
  }

  AuditEvent withReference(String other) {
    return new AuditEvent(
        kind, label, source, destination, rule, policyVersion, other, trail, count, meaning);
  }

  /** What happened. */
  public enum Kind {
    /** A transfer was forbidden, or its label was missing or damaged. */
    BLOCK,
    /** A declassifier lowered a label. */
    DECLASSIFY,
    /** Rows were left out of a result because the reader may not see them. */
    OMISSION,
    /** An admin decided on data whose label is missing or damaged, or on a cut-over. */
    DECISION,
    /** A wrongly stored label was corrected with its owners' approval. */
    CORRECTION,
    /** An owner let earlier copies in a store keep their labels when a source gained a category. */
    WAIVER,
    /**
     * A destination that only observes let through what would be blocked or could not be traced.
     * The record stands for all such transfers of its process in the next minute.
     */
    OBSERVED,
    /**
     * A member's choice, which a root recorded for the source. Its reference is its stamp and
     * lineage.
     */
    CONSENT
  }

  /** A read or call, named by {@code origin}, through which {@code label} joined a zone. */
  public record Entry(String origin, Label label) {
    /** A null origin counts as empty. */
    public Entry {
      origin = Strings.nullToEmpty(origin);
      label = label.withoutSubjects();
    }
  }
}
