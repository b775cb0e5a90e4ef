package dev.pmesh.console;

import com.google.common.collect.Comparators;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.query.Page;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.report.Export;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.Misspelling;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.audit.report.Why;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The audit's routes. */
record AuditApi(Mesh mesh) {
  private static final int MAX_LIMIT = 10_000;

  /**
   * Newest first. Unless {@code older} is null, passing it as {@code until} gives the next page.
   * With {@code since} and {@code until} as given here, the same search can be made again later.
   */
  record Records(
      List<RecordView> records,
      @Nullable String older,
      Map<String, String> unreached,
      @Nullable String since,
      String until,
      @Nullable String hint) {}

  /** A request's times, with ages counted from the moment that it came. */
  private record Span(@Nullable Instant since, @Nullable Instant until) {
    Span {
      Moments.requireSpan(since, until);
    }

    static Span of(Exchange exchange) {
      return new Span(time(exchange.parameter("since")), time(exchange.parameter("until")));
    }
  }

  void addTo(Router router) {
    router.add("GET /api/v1/audit", Audience.AUDITORS, mesh.heavy(this::search));
    router.add("GET /api/v1/audit/export", Audience.AUDITORS, mesh.heavy(this::export));
    router.add("GET /api/v1/audit/why", Audience.AUDITORS, this::why);
    router.add("GET /api/v1/flows", Audience.STAFF, mesh.heavy(this::flows));
    router.add("GET /api/v1/flows/map", Audience.STAFF, mesh.heavy(this::map));
    router.add("GET /api/v1/observed", Audience.STAFF, mesh.heavy(this::observed));
  }

  private void observed(Exchange exchange) throws IOException {
    Instant since = Moments.parse(exchange.parameter("since", "24h"));
    exchange.json(
        mesh.admin.observed(since, new Span(since, time(exchange.parameter("until"))).until));
  }

  private void search(Exchange exchange) throws IOException {
    Policy names = mesh.policy();
    int limit =
        exchange.parameter("limit") == null
            ? 100
            : (int) Math.min(MAX_LIMIT, exchange.positive("limit"));
    Span span = Span.of(exchange);
    Instant asked = Instant.now();
    Page page = mesh.audit.page(filters(exchange, span, names).newestFirst(true).pageSize(limit));
    List<RecordView> records =
        page.records().stream().map(found -> RecordView.of(found, names)).toList();
    // The newest record may be later than the question, also by another machine's clock.
    Instant end =
        records.isEmpty()
            ? asked
            : Comparators.max(asked, Moments.parse(records.get(0).time()).plusMillis(1));
    Optional<String> hint =
        records.isEmpty()
            ? Misspelling.among(
                names,
                exchange.parameter("destination"),
                exchange.parameter("source"),
                exchange.parameter("service"))
            : Optional.empty();
    exchange.json(
        new Records(
            records,
            page.stoppedAt().isEmpty()
                ? null
                : Moments.format(Instant.ofEpochMilli(page.stoppedAt().getAsLong())),
            page.completeness().unreached(),
            span.since() == null ? null : Moments.format(span.since()),
            Moments.format(span.until() == null ? end : Comparators.min(span.until(), end)),
            hint.orElse(null)));
  }

  /** A download has no place to say that it is incomplete, so it fails instead. */
  private void export(Exchange exchange) throws IOException {
    Policy names = mesh.policy();
    Export format = choice(Export.class, exchange.parameter("format", "jsonl"));
    String type = format == Export.CSV ? "text/csv;charset=utf-8" : "application/jsonl";
    if (exchange.parameter("id") != null) {
      RecordView record = RecordView.of(find(exchange), names);
      try (Writer out = exchange.stream(type)) {
        format.to(out).accept(record);
      }
      return;
    }
    Search search = filters(exchange, Span.of(exchange), names).pageSize(MAX_LIMIT);
    Writer out = exchange.stream(type);
    Consumer<RecordView> rows = null;
    for (boolean more = true; more; ) {
      Page page = mesh.audit.page(search);
      requireComplete(page.completeness());
      if (rows == null) {
        rows = format.to(out);
      }
      page.records().stream().map(found -> RecordView.of(found, names)).forEach(rows);
      more = page.stoppedAt().isPresent();
      search = search.after(page.stoppedAt().orElse(0));
    }
    out.close();
  }

  private void why(Exchange exchange) throws IOException {
    AuditRecord record = find(exchange);
    exchange.json(Why.of(record, mesh::policy, mesh::policy));
  }

  private AuditRecord find(Exchange exchange) {
    AuditId id = AuditId.parse(exchange.required("id"));
    List<AuditRecord> found = new ArrayList<>();
    Completeness completeness = mesh.audit.find(List.of(id), found::add);
    if (found.isEmpty()) {
      requireComplete(completeness);
      throw new HttpProblem(404, "there is no record " + id);
    }
    return found.get(0);
  }

  private void flows(Exchange exchange) throws IOException {
    FlowReport report = mesh.flows(exchange);
    exchange.json(
        FlowsView.of(
            report,
            mesh.policy(),
            exchange.parameter("category"),
            exchange.parameter("destination")));
  }

  private void map(Exchange exchange) throws IOException {
    FlowReport report = mesh.flows(exchange);
    exchange.json(
        FlowMap.of(
            report, mesh.policy(), exchange.parameter("category"), exchange.parameter("focus")));
  }

  private static void requireComplete(Completeness completeness) {
    if (!completeness.complete()) {
      throw new HttpProblem(503, "the audit is " + completeness);
    }
  }

  private static Search filters(Exchange exchange, Span span, Policy names) {
    String kind = exchange.parameter("kind");
    return Search.ALL
        .from(span.since())
        .to(span.until())
        .destination(asRecorded(exchange.parameter("destination"), names))
        .source(asRecorded(exchange.parameter("source"), names))
        .service(exchange.parameter("service"))
        .reference(exchange.parameter("reference"))
        .kind(kind == null ? null : choice(AuditEvent.Kind.class, kind))
        .category(names, exchange.parameter("category"));
  }

  /** A record has a qualifier only where the policy needs one. */
  private static @Nullable String asRecorded(@Nullable String name, Policy names) {
    return name == null ? null : names.shorten(name);
  }

  private static @Nullable Instant time(@Nullable String text) {
    return text == null ? null : Moments.parse(text);
  }

  private static <E extends Enum<E>> E choice(Class<E> type, String text) {
    try {
      return Enum.valueOf(type, text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new HttpProblem(
          400, "'" + text + "' is not one of " + List.of(type.getEnumConstants()));
    }
  }
}
