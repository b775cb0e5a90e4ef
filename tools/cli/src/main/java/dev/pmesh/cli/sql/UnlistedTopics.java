package dev.pmesh.cli.sql;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The topics whose readers cannot tell an erased member's records: data with a category has gone in
 * or out, and {@code subjects} does not say whose a record is.
 */
final class UnlistedTopics {
  private UnlistedTopics() {}

  /** One sentence for each, by the audit's counts. */
  static List<String> find(ControlOptions control, Policy policy) {
    if (!policy.consent().isUsed()) {
      return List.of();
    }
    Credentials credentials = control.credentials(Role.ADMIN);
    try (AdminClient admin = control.client(credentials);
        var audit = AuditReader.across(credentials, admin::knownCells)) {
      FlowReport report = audit.flows(Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE));
      return Stream.concat(
              among(report.total().flows(), policy).stream(),
              report.completeness().complete()
                  ? Stream.empty()
                  : Stream.of("not enough wardens have said which topics got members' data"))
          .toList();
    }
  }

  static List<String> among(List<FlowCount> flows, Policy policy) {
    return flows.stream()
        .filter(flow -> flow.outcome().tookPlace())
        .filter(flow -> !flow.label().withoutSubjects().equals(Label.PUBLIC))
        .flatMap(flow -> Stream.of(flow.source(), flow.destination()))
        .filter(name -> policy.destination(name).kind() == Kind.TOPIC)
        .map(Qualifier::bare)
        .filter(name -> policy.rules().subjectOf(Qualifier.TOPIC.name(name)).isEmpty())
        .distinct()
        .sorted()
        .map(
            name ->
                "the topic %s has had data with a category, of unknown members: list it under subjects with what names them, none or aggregates"
                    .formatted(name))
        .toList();
  }
}
