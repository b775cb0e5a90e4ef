package dev.pmesh.audit.report;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Reason;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The explanation of one record.
 *
 * @param reason one sentence
 * @param ruleText the rule as that version had it, or null if no line of the policy decided
 * @param line the rule's line in that version's text, or 0
 * @param owner whom to ask about the rule, or empty
 * @param entered where each category that stood in the way joined the zone
 */
public record Why(
    RecordView record,
    String reason,
    @Nullable String ruleText,
    int line,
    String owner,
    List<Origin> entered) {

  /** The read or call that first brought a category; null if the record does not say. */
  public record Origin(String category, @Nullable String through) {}

  /**
   * Explains a record by the version that it names. If a restore of the roots has lost that, the
   * current policy only lends its names.
   */
  public static Why of(AuditRecord found, LongFunction<Policy> versions, Supplier<Policy> current) {
    long version = found.event().policyVersion();
    try {
      Policy decided = version == 0 ? Policy.EMPTY : versions.apply(version);
      if (version == 0 || found.event().canBeNamedBy(decided)) {
        return of(found, decided);
      }
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
        throw e;
      }
    }
    String doubt =
        found.event().meaning() == null && !found.event().canBeNamedBy(Policy.EMPTY)
            ? "an earlier release wrote it, and kept nothing that ties its ids to names"
            : "version %d, which decided, was lost in a restore of the roots".formatted(version);
    String reason = otherReason(found.event()) + "; " + doubt;
    return new Why(RecordView.of(found, current.get()), reason, null, 0, "", List.of());
  }

  /** Explains a record, given the policy version that it names. */
  public static Why of(AuditRecord found, Policy decided) {
    AuditEvent event = found.event();
    RecordView view = RecordView.of(found, decided);
    Optional<Reason> rule = decided.rule(event.rule());
    Optional<Reason> verdict = verdict(event, decided);
    return new Why(
        view,
        verdict.map(Reason::text).orElseGet(() -> otherReason(event)),
        rule.map(Reason::text).orElse(null),
        rule.map(Reason::line).orElse(0),
        rule.map(Reason::owner).orElse(""),
        verdict.map(Reason::categories).orElseGet(() -> removed(event, decided)).stream()
            .map(category -> new Origin(category, origin(view, category)))
            .toList());
  }

  /** The check made again, if it was a check that decided. */
  private static Optional<Reason> verdict(AuditEvent event, Policy decided) {
    Label label = event.label();
    Destination destination = decided.destination(event.destination());
    if (label == null || destination.check(label) != Verdict.BLOCK) {
      return Optional.empty();
    }
    return Optional.of(destination.why(label)).filter(why -> why.rule().equals(event.rule()));
  }

  /** The categories that a declassifier took off, or would have. */
  private static List<String> removed(AuditEvent event, Policy decided) {
    Label label = event.label();
    if (label == null) {
      return List.of();
    }
    return decided
        .declassifier(event.destination())
        .filter(declassifier -> declassifier.rule().equals(event.rule()))
        .map(declassifier -> decided.categories(declassifier.apply(label)))
        .map(left -> decided.categories(label).stream().filter(c -> !left.contains(c)).toList())
        .orElse(List.of());
  }

  private static String otherReason(AuditEvent event) {
    return switch (event.kind()) {
      case DECLASSIFY -> event.source() + " used the declassifier " + event.destination();
      case OMISSION -> event.count() + " rows were left out, which the reader may not see";
      case DECISION -> "an admin decided: " + event.rule();
      case CORRECTION -> "a stored label was corrected";
      case WAIVER -> event.source() + " let earlier copies keep their labels: " + event.rule();
      case CONSENT -> event.source() + " recorded a member's choice: " + event.rule();
      case OBSERVED ->
          event.isUntraced() && !lacksConsent(event)
              ? "it could not be traced (" + event.rule() + ")"
              : forbidden(event);
      case BLOCK -> {
        if (event.label() == null) {
          yield "the data had no valid label (" + event.rule() + ")";
        }
        yield event.rule().startsWith("declassifiers/")
            ? event.source() + " may not use a declassifier named " + event.destination()
            : forbidden(event);
      }
    };
  }

  private static boolean lacksConsent(AuditEvent event) {
    return event.rule().startsWith("consent/");
  }

  private static String forbidden(AuditEvent event) {
    return lacksConsent(event)
        ? "a member whose data it may hold does not consent (" + event.rule() + ")"
        : "the transfer was blocked by " + event.rule();
  }

  private static @Nullable String origin(RecordView view, String category) {
    return view.trail().stream()
        .filter(step -> step.categories().contains(category))
        .map(RecordView.Step::origin)
        .findFirst()
        .orElse(null);
  }
}
