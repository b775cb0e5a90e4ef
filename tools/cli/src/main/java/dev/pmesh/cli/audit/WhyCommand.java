package dev.pmesh.cli.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.FlowRow;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.audit.report.Why;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditId;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code pmesh why}. */
@Command(
    name = "why",
    description = {
      "Explain a block or declassification: its rule, and where its categories entered.",
      "Takes an auditor. Exit code 1 means that there is no such record."
    })
public final class WhyCommand implements Subcommand {
  private static final Duration LATELY = Duration.ofDays(1);

  /** Counts are filed under the time of their report, which comes after the write. */
  private static final Duration REPORTING_LAG = Duration.ofMinutes(1);

  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Parameters(
      paramLabel = "ID",
      converter = Id.class,
      description = "The audit id that the blocked caller was given.")
  private AuditId id;

  @Override
  public Integer call() {
    try (AuditSession session = AuditSession.open(control)) {
      List<AuditRecord> found = new ArrayList<>();
      Completeness completeness = session.reader().find(List.of(id), found::add);
      if (found.isEmpty()) {
        output.note("No record " + id + " was found.");
        return completeness.complete() ? FAILED : AuditSession.exitCode(completeness, output);
      }
      long version = found.get(0).event().policyVersion();
      Map<Long, Policy> fetched = new HashMap<>();
      AdminClient admin = session.admin();
      Why why;
      try {
        why = Why.of(found.get(0), v -> fetched.computeIfAbsent(v, admin::policy), admin::policy);
      } catch (StatusRuntimeException e) {
        if (AuditSession.isNoAnswer(e)) {
          RecordView view = RecordView.of(found.get(0), Policy.EMPTY);
          output.note(
              "%s is a %s from %s to %s by the rule '%s'. The rest needs the roots."
                  .formatted(id, view.kind(), view.source(), view.destination(), view.rule()));
        }
        throw e;
      }
      Policy decided = fetched.getOrDefault(version, Policy.EMPTY);
      output.result(why, text(why, writes(session, why, decided)));
      return OK;
    }
  }

  /** Who had lately written a category into the table through which it entered. */
  private static List<String> writes(AuditSession session, Why why, Policy decided) {
    List<String> writes = new ArrayList<>();
    for (Why.Origin origin : why.entered()) {
      String table = origin.through();
      if (table == null || decided.destination(table).kind() != Kind.TABLE) {
        continue;
      }
      Instant time = Instant.parse(why.record().time());
      FlowReport report = session.reader().flows(time.minus(LATELY), time.plus(REPORTING_LAG));
      FlowsView.of(report, session.admin().policy(), origin.category(), table).flows().stream()
          .filter(flow -> flow.outcome().equals("allowed"))
          .collect(groupingBy(FlowRow::source, TreeMap::new, summingLong(FlowRow::count)))
          .forEach(
              (writer, count) ->
                  writes.add(
                      "%s into %s from %s, %d in the last day"
                          .formatted(origin.category(), table, writer, count)));
    }
    return writes;
  }

  private static String text(Why why, List<String> writes) {
    RecordView view = why.record();
    Table table =
        new Table()
            .row(view.kind(), view.source() + " -> " + view.destination())
            .row("because", why.reason())
            .row("rule", view.rule() + (why.ruleText() == null ? "" : ": " + why.ruleText()))
            .row(
                "policy",
                "version " + view.policyVersion() + (why.line() > 0 ? ", line " + why.line() : ""));
    if (!why.owner().isEmpty()) {
      table.row("owner", why.owner());
    }
    table.row("label", FlowText.label(view.categories(), view.purposes()));
    for (Why.Origin origin : why.entered()) {
      String how =
          origin.through() == null ? "at a place not recorded" : "through " + origin.through();
      table.row("entered", origin.category() + " " + how);
    }
    writes.forEach(write -> table.row("written", write));
    return table
        .row("recorded", view.time() + " by " + view.service())
        .row("reference", view.reference())
        .toString();
  }

  static final class Id implements ITypeConverter<AuditId> {
    @Override
    public AuditId convert(String text) {
      try {
        return AuditId.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }
}
