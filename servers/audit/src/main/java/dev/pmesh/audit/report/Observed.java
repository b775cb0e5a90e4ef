package dev.pmesh.audit.report;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.Search;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.wire.ObservedReport;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sums up what was only observed: what enforcing would break, and what would cure it. */
public final class Observed {
  private static final int MAX_FINDINGS = 2_000;

  private final Policy policy;

  /** By the two ends, and by the rule. */
  private final Table<List<String>, String, Finding> findings = HashBasedTable.create();

  /** The wide labels that are no longer given, each with the last version under which it was. */
  private final Map<Label, Long> formerGuesses = new HashMap<>();

  private final Set<String> curedSources = new TreeSet<>();
  private @Nullable Instant lastLeftOut;

  private Observed(Policy policy) {
    this.policy = policy;
  }

  /** Reads the audit of a span, and leaves out what the policy has cured or enforces by now. */
  public static ObservedReport report(AuditReader audit, Policy current, Instant from, Instant to) {
    var observed = new Observed(current);
    var report =
        ObservedReport.newBuilder()
            .setVersion(current.version())
            .addAllObserving(current.rules().observing());
    if (report.getObservingCount() == 0) {
      return report.build();
    }
    Search search =
        Search.ALL
            .kind(AuditEvent.Kind.OBSERVED)
            .from(Comparators.max(Instant.EPOCH, from.minus(AuditEvent.OBSERVATION_STANDS)))
            .to(to);
    var unused = audit.search(search, observed::noteCure);
    Completeness answer = audit.search(search, observed::add);
    if (observed.lastLeftOut != null) {
      report.addDoubts(
          ("Flows with the wide label that %s had before the cure are left out, as their true"
                  + " labels are unknown. Let that work run again, and ask for the time since %s.")
              .formatted(
                  String.join(", ", observed.curedSources),
                  Moments.format(
                      observed.lastLeftOut.plus(AuditEvent.OBSERVATION_STANDS).plusSeconds(1))));
    }
    if (!answer.complete()) {
      report.addDoubts("The answer is " + answer + ".");
    }
    if (observed.findings.size() >= MAX_FINDINGS) {
      report.addDoubts(
          "These are the first "
              + MAX_FINDINGS
              + " findings. Cure some, or ask for a shorter time.");
    }
    for (FlowCount flow : audit.flows(from, to).total().flows()) {
      observed
          .findings
          .row(List.of(flow.source(), flow.destination()))
          .values()
          .forEach(finding -> finding.count(flow));
    }
    return report.addAllFindings(observed.describe()).build();
  }

  private boolean noteCure(AuditRecord found) {
    AuditEvent event = found.event();
    Label wide = event.label();
    if (event.isUntraced()
        && wide != null
        && !wide.equals(Label.PUBLIC)
        && !Finding.stands(found, policy)) {
      formerGuesses.merge(wide, event.policyVersion(), Math::max);
      curedSources.add(event.source());
    }
    return true;
  }

  /** Stored data keeps such a label, and is recorded anew under each later version. */
  private boolean hasFormerGuess(AuditEvent event) {
    return formerGuesses.entrySet().stream()
        .filter(guess -> event.policyVersion() <= guess.getValue())
        .anyMatch(
            guess -> event.trail().stream().anyMatch(by -> by.label().covers(guess.getKey())));
  }

  private boolean add(AuditRecord found) {
    AuditEvent event = found.event();
    if (!Finding.stands(found, policy)) {
      return true;
    }
    if (!event.isUntraced() && hasFormerGuess(event)) {
      lastLeftOut = lastLeftOut == null ? found.time() : Comparators.max(lastLeftOut, found.time());
    } else {
      findings
          .row(List.of(event.source(), event.destination()))
          .computeIfAbsent(event.rule(), rule -> new Finding(policy, found))
          .add(found);
    }
    return findings.size() < MAX_FINDINGS;
  }

  private List<ObservedReport.Finding> describe() {
    List<ObservedReport.Finding> all =
        findings.rowMap().entrySet().stream()
            .flatMap(
                row ->
                    row.getValue().entrySet().stream()
                        .filter(byRule -> !isEcho(row.getKey(), byRule.getKey())))
            .map(byRule -> byRule.getValue().describe())
            .sorted(
                Comparator.comparing(ObservedReport.Finding::getUntraced)
                    .thenComparingLong(ObservedReport.Finding::getTransfers)
                    .reversed()
                    .thenComparing(ObservedReport.Finding::getDestination)
                    .thenComparing(ObservedReport.Finding::getSource))
            .toList();
    Set<String> untraced = new HashSet<>(Set.of(AuditEvent.WORK_IN_NO_ZONE));
    all.stream()
        .filter(ObservedReport.Finding::getUntraced)
        .forEach(one -> untraced.add(one.getSource()));
    return all.stream().map(one -> isOnlyFrom(untraced, one) ? deferred(one) : one).toList();
  }

  /** A place that was let have a label is observed again when that leaves it. */
  private boolean isEcho(List<String> ends, String rule) {
    return ends.get(0).equals(ends.get(1))
        && findings.column(rule).keySet().stream()
            .anyMatch(other -> !other.equals(ends) && other.get(1).equals(ends.get(1)));
  }

  private static boolean isOnlyFrom(Set<String> untraced, ObservedReport.Finding finding) {
    return finding.getEnteredCount() > 0
        && finding.getEnteredList().stream()
            .allMatch(
                origin ->
                    origin.getThroughCount() > 0 && untraced.containsAll(origin.getThroughList()));
  }

  /** Its lines would open the destination to a label that is only a guess. */
  private static ObservedReport.Finding deferred(ObservedReport.Finding finding) {
    return finding.toBuilder()
        .clearLines()
        .setAdvice("Its label is that of untraced data, so cure that first.")
        .build();
  }
}
