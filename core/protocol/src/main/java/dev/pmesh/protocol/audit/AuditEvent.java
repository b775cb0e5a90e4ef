package dev.pmesh.protocol.audit;

import com.google.common.base.Strings;
import dev.pmesh.policy.Label;
import java.util.List;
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
    long count) {

  /** Copies the trail. A null text counts as empty, since it must not cost the record. */
  public AuditEvent {
    source = Strings.nullToEmpty(source);
    destination = Strings.nullToEmpty(destination);
    rule = Strings.nullToEmpty(rule);
    reference = Strings.nullToEmpty(reference);
    trail = List.copyOf(trail);
  }

  /** The names of what a waiver is for. Other records, and the first waivers, have only a label. */
  public List<String> waived() {
    return kind == Kind.WAIVER ? trail.stream().map(Entry::origin).toList() : List.of();
  }

  AuditEvent withReference(String other) {
    return new AuditEvent(
        kind, label, source, destination, rule, policyVersion, other, trail, count);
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
    WAIVER
  }

  /** A read or call, named by {@code origin}, through which {@code label} joined a zone. */
  public record Entry(String origin, Label label) {
    /** A null origin counts as empty. */
    public Entry {
      origin = Strings.nullToEmpty(origin);
    }
  }
}
