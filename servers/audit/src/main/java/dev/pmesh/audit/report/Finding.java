package dev.pmesh.audit.report;

import static java.util.Objects.requireNonNull;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Cure;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Reason;
import dev.pmesh.policy.RequestSources;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.wire.ObservedReport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The records of one flow that was observed for one cause, judged by the current policy. */
final class Finding {
  private static final int MAX_KEPT = 256;

  private final Policy policy;
  private final Set<String> services = new TreeSet<>();
  private final Set<Label> labels = new LinkedHashSet<>();
  private final Set<AuditEvent.Entry> origins = new LinkedHashSet<>();
  private AuditRecord last;
  private long transfers;

  Finding(Policy policy, AuditRecord first) {
    this.policy = policy;
    this.last = first;
  }

  /** Whether the policy has neither cured it nor begun to enforce. */
  static boolean stands(AuditRecord found, Policy policy) {
    return Identity.serviceOnTrial(found.service())
        .map(
            service ->
                policy.destination(found.service()).observes()
                    && stands(found.event(), policy.onTrial(service)))
        .orElseGet(() -> stands(found.event(), policy));
  }

  private static boolean stands(AuditEvent event, Policy policy) {
    Destination to = destination(event, policy);
    if (event.isUntraced()) {
      return to.observesUntraced()
          && !(lacksSource(event) && policy.source(sourceName(event)).isPresent());
    }
    return to.observes()
        && (!event.canBeNamedBy(policy)
            || (isOfConsent(event) && !policy.rules().consent().names().isEmpty())
            || to.check(requireNonNull(event.label())) != Verdict.ALLOW);
  }

  private static Destination destination(AuditEvent event, Policy policy) {
    Destination to = policy.destination(event.destination());
    return !to.known() || event.rule().equals(Destination.CARRIER_RULE)
        ? to.asExitOf(policy.destination(event.source()))
        : to;
  }

  /** A record names no member, so such a flow cannot be judged again. */
  private static boolean isOfConsent(AuditEvent event) {
    return event.rule().startsWith(Consent.RULE);
  }

  private static boolean lacksSource(AuditEvent event) {
    return event.rule().equals(AuditEvent.NO_SOURCE);
  }

  /** A route's record has its full name as the reference. */
  private static String sourceName(AuditEvent event) {
    return Qualifier.of(event.reference()).equals(Qualifier.ROUTE)
        ? event.reference()
        : event.source();
  }

  void add(AuditRecord found) {
    AuditEvent event = found.event();
    services.add(Identity.serviceOnTrial(found.service()).orElse(found.service()));
    last = found.time().isAfter(last.time()) ? found : last;
    if (event.canBeNamedBy(policy)) {
      keep(labels, requireNonNull(event.label()));
      event.trail().forEach(entry -> keep(origins, entry));
    }
  }

  private static <T> void keep(Set<T> some, T another) {
    if (some.size() < MAX_KEPT) {
      some.add(another);
    }
  }

  /** Takes a flow between its two ends. */
  void count(FlowCount flow) {
    boolean fits =
        last.event().isUntraced()
            ? flow.outcome().tookPlace() && flow.outcome().isTransfer()
            : flow.outcome() == FlowCount.Outcome.OBSERVED;
    if (fits && labels.contains(flow.label())) {
      transfers += flow.count();
    }
  }

  ObservedReport.Finding describe() {
    AuditEvent event = last.event();
    var finding =
        ObservedReport.Finding.newBuilder()
            .setSource(event.source())
            .setDestination(event.destination())
            .setUntraced(event.isUntraced())
            .addAllServices(services)
            .setTransfers(transfers)
            .setAuditId(last.id().toString())
            .setLastMillis(last.time().toEpochMilli())
            .setReason(event.rule());
    if (isOfConsent(event)) {
      return finding
          .setAdvice(
              "Only members who consent would pass. If they are unknown, list where the data comes from under 'subjects'.")
          .build();
    }
    if (!event.isUntraced() && !labels.isEmpty()) {
      explain(destination(event, policy), finding);
    }
    Cure cure = cure(event);
    cure.lines()
        .forEach(
            line ->
                finding
                    .addLinesBuilder()
                    .setSection(line.section())
                    .setReplaces(line.replaces())
                    .setText(line.text()));
    return finding.setAdvice(cure.advice()).build();
  }

  private void explain(Destination to, ObservedReport.Finding.Builder finding) {
    Set<String> inTheWay = new TreeSet<>();
    for (Label label : labels) {
      Reason why = to.why(label);
      finding.setReason(to.known() ? why.text() : "the policy does not list it");
      inTheWay.addAll(why.categories().isEmpty() ? policy.categories(label) : why.categories());
    }
    for (String category : inTheWay) {
      Label alone = policy.label(List.of(category));
      Set<String> through = new TreeSet<>();
      origins.stream()
          .filter(entry -> entry.label().covers(alone))
          .forEach(entry -> through.add(policy.shorten(entry.origin())));
      // A receiver knows only its sender, whose own record says more.
      if (through.size() > 1 && services.contains(finding.getSource())) {
        through.remove(finding.getSource());
      }
      finding.addEnteredBuilder().setCategory(category).addAllThrough(through);
    }
  }

  private Cure cure(AuditEvent event) {
    if (event.isUntraced()) {
      return cureUntraced(event);
    }
    return event.destination().contains(FlowCount.UNLISTED)
        ? new Cure(
            List.of(),
            "Its name is in none of the service's settings, so it may be data and is left out. List the place, and then ask only for the time since.")
        : Cure.of(policy, event.destination(), labels);
  }

  private Cure cureUntraced(AuditEvent event) {
    if (lacksSource(event)) {
      return Cure.ofUnsourced(sourceName(event));
    }
    String advice =
        switch (event.rule()) {
          case AuditEvent.NO_ZONE ->
              "Start this work with Enforcer.enter, and give its route a source.";
          case RequestSources.UNLISTED ->
              "Give each of this service's paths a source, such as \"route:POST /members/{id}\". 'pmesh policy init --openapi' drafts them.";
          case "missing label", "damaged label" ->
              policy.destination(event.source()).kind() == Kind.TOPIC
                  ? "Guard all its producers. For the records until then, give the topic a source and run 'pmesh kafka cut-over'."
                  : "Find the program that wrote it past the guard.";
          default -> "";
        };
    return new Cure(List.of(), advice);
  }
}
