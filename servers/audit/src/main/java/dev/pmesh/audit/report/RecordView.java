package dev.pmesh.audit.report;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A record with its labels in words.
 *
 * @param categories null if the label was missing or damaged
 * @param purposes null unless the label declares what the data was collected for
 */
public record RecordView(
    String id,
    String time,
    String kind,
    String service,
    String source,
    String destination,
    @Nullable List<String> categories,
    @Nullable List<String> purposes,
    String rule,
    long policyVersion,
    String reference,
    long count,
    List<Step> trail) {

  /** A read or call at which the zone's label rose. */
  public record Step(String origin, List<String> categories) {}

  /**
   * Names a record by any policy that is at least as new. If that has given the record's ids to
   * other names, they show as numbers.
   */
  public static RecordView of(AuditRecord found, Policy policy) {
    AuditEvent event = found.event();
    Policy names = event.canBeNamedBy(policy) ? policy : Policy.EMPTY;
    Label label = event.label();
    List<String> waived = event.waived();
    return new RecordView(
        found.id().toString(),
        Moments.format(found.time()),
        event.kind().name().toLowerCase(Locale.ROOT),
        found.service(),
        event.source(),
        event.destination(),
        label == null ? null : waived.isEmpty() ? names.categories(label) : waived,
        label == null ? null : names.purposes(label).orElse(null),
        event.rule(),
        event.policyVersion(),
        event.reference(),
        event.count(),
        event.trail().stream()
            .filter(entry -> waived.isEmpty())
            .map(entry -> new Step(entry.origin(), names.categories(entry.label())))
            .toList());
  }
}
