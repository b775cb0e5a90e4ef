package dev.pmesh.cli.audit;

import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.report.Misspelling;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose audit records. */
final class Filters {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Moment.class,
      description = "From this time on: " + Moment.FORMS + ".")
  private @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Moment.class,
      description = "Before this time.")
  private @Nullable Instant until;

  @Option(
      names = "--destination",
      paramLabel = "NAME",
      description = "To this destination or declassifier.")
  private @Nullable String destination;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "From this service, topic or table, or with it in the trail.")
  private @Nullable String source;

  @Option(names = "--service", paramLabel = "NAME", description = "Recorded by this service.")
  private @Nullable String service;

  @Option(
      names = "--category",
      paramLabel = "NAME",
      description = "With this category, or one below it.")
  private @Nullable String category;

  @Option(names = "--kind", paramLabel = "KIND", description = "One of ${COMPLETION-CANDIDATES}.")
  private AuditEvent.@Nullable Kind kind;

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "With this request id or offset.")
  private @Nullable String reference;

  boolean needsNames() {
    return category != null;
  }

  Optional<String> misspelling(Policy policy) {
    return policy.version() == 0
        ? Optional.empty()
        : Misspelling.among(policy, destination, source, service);
  }

  Search search(Policy policy) {
    Moments.requireSpan(since, until);
    return Search.ALL
        .from(since)
        .to(until)
        .destination(destination)
        .source(source)
        .service(service)
        .kind(kind)
        .reference(reference)
        .category(policy, category);
  }
}
