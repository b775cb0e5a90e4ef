package dev.pmesh.control.root;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.query.Search;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.KnownCells;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.MemberQuery;
import dev.pmesh.protocol.wire.MemberReport;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Gathers what the roots and the audit know of one member. */
record MemberReports(Consensus consensus, Credentials credentials) {

  MemberReport of(MemberQuery query) throws IOException {
    Ledger ledger = consensus.read();
    if (ledger.view().suspended()) {
      throw Seeds.suspended();
    }
    Policy policy = ledger.inForce();
    long member = query.getMember();
    var report = MemberReport.newBuilder().setErased(policy.choices().isErased(member));
    for (String purpose : policy.rules().consent().names()) {
      report
          .addStandingsBuilder()
          .setPurpose(purpose)
          .setAllowed(policy.consent().screenFor(List.of(purpose)).admits(member))
          .setChosen(policy.consent().hasChosen(member, purpose));
    }
    policy
        .rules()
        .subjects()
        .forEach(
            (store, subject) -> {
              if (!subject.by().equals(Consent.NONE)) {
                report.putStores(store, subject.by());
              }
            });
    KnownCells cells = KnownCells.of(ledger.directoryWithDoubts());
    try (var audit = AuditReader.across(credentials, () -> cells)) {
      addHistory(report, audit, policy.choices().spellings(member));
      if (query.getDestinations()) {
        addDestinations(
            report,
            new RollCall(consensus, credentials).flows(audit, Instant.EPOCH),
            policy,
            member);
      }
    } catch (StatusRuntimeException e) {
      report.addGaps(String.valueOf(e.getStatus().getDescription()));
    }
    return report.build();
  }

  /** A change that had to be tried again has several records. */
  private static void addHistory(MemberReport.Builder report, AuditReader audit, long[] spellings) {
    Map<StampedChoice, AuditRecord> first = new LinkedHashMap<>();
    for (long member : spellings) {
      for (String place :
          List.of(StampedChoices.destination(member), PackedLists.destination(member))) {
        Completeness answer =
            audit.search(
                Search.ALL.kind(AuditEvent.Kind.CONSENT).destination(place),
                found -> {
                  hers(found.event(), member).forEach(choice -> first.putIfAbsent(choice, found));
                  return true;
                });
        String gap = "the history is " + answer;
        if (!answer.complete() && !report.getGapsList().contains(gap)) {
          report.addGaps(gap);
        }
      }
    }
    first.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(StampedChoices.ORDER))
        .forEach(
            step ->
                report
                    .addHistoryBuilder()
                    .setChoice(step.getKey())
                    .setMillis(step.getValue().time().toEpochMilli())
                    .setBy(step.getValue().event().source())
                    .setAuditId(step.getValue().id().toString()));
  }

  private static List<StampedChoice> hers(AuditEvent event, long member) {
    return PackedLists.isList(event)
        ? PackedLists.singles(PackedLists.of(event)).stream()
            .filter(one -> one.getMember() == member)
            .toList()
        : List.of(StampedChoices.of(event));
  }

  /**
   * Counts name no member, and any service can hold hers, from a request or a store that is not
   * under {@code subjects}. So this is each destination that has had anything.
   */
  private static void addDestinations(
      MemberReport.Builder report, FlowReport counts, Policy policy, long member) {
    Set<String> reached = new TreeSet<>();
    counts.total().flows().stream()
        .filter(flow -> flow.outcome().tookPlace() && flow.outcome() != Outcome.DECLASSIFIED)
        .forEach(flow -> reached.add(flow.destination()));
    for (String name : reached) {
      Destination to = policy.destination(name);
      report
          .addDestinationsBuilder()
          .setName(name)
          .addAllPurposes(to.purposes())
          .setAllowed(policy.consent().screen(List.of(to)).admits(member));
    }
    if (!counts.completeness().complete()
        || !counts.gaps().isEmpty()
        || counts.total().uncounted() > 0) {
      report.addGaps(
          "some flows were not counted, so there may be more destinations; see 'pmesh audit flows'");
    }
  }
}
