package dev.pmesh.audit.copies;

import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.wire.Reporter;
import dev.pmesh.protocol.internal.link.Adoption;
import dev.pmesh.protocol.internal.link.Traces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * All flows that were ever recorded, and what may be missing from them.
 *
 * @param blindServices those that may have carried other flows too, each with the cause
 * @param blindToAll causes for which any service may have
 * @param corrected for each table, all that its labels held before a correction lowered them
 * @param starts for each service, the latest version under which one of its processes began
 * @param startsMissing whether wardens are out of reach, so that running enforcers may be unknown
 * @param declared each table that was written past the guard, with who did so
 */
public record Evidence(
    List<FlowCount> flows,
    Map<String, String> blindServices,
    List<String> blindToAll,
    Sightings sightings,
    Map<String, Label> corrected,
    Map<String, Long> starts,
    boolean startsMissing,
    Map<String, String> declared) {

  /** The evidence of counts alone. */
  public Evidence(
      List<FlowCount> flows, Map<String, String> blindServices, List<String> blindToAll) {
    this(
        flows,
        blindServices,
        blindToAll,
        Sightings.of(flows, Set.of()),
        Map.of(),
        Map.of(),
        false,
        Map.of());
  }

  /** No flows at all, for this cause. */
  public static Evidence none(String cause) {
    return new Evidence(List.of(), Map.of(), List.of()).outOfReach(cause);
  }

  /**
   * Weighs a report of all time.
   *
   * @param rollCall the call that each enforcer must have answered, unless it stopped in order
   * @param foundedMillis when the first policy was committed
   * @param traces the registry's keys under {@link Traces#PREFIX}
   */
  public static Evidence of(
      FlowReport report, long rollCall, long foundedMillis, Collection<String> traces) {
    Map<Long, String> unheard = Traces.unheard(traces);
    Map<String, Long> starts = new HashMap<>();
    Map<String, String> blind = new TreeMap<>();
    long uncounted = report.total().uncounted();
    for (Reporter reporter : report.reporters()) {
      flaw(reporter, rollCall).ifPresent(cause -> blind.putIfAbsent(reporter.getService(), cause));
      uncounted -= reporter.getUncounted();
      unheard.remove(reporter.getIncarnation());
      starts.merge(reporter.getService(), reporter.getFirstVersion(), Math::max);
    }
    for (String service : unheard.values()) {
      blind.putIfAbsent(
          service, "an enforcer started while the audit was down, and never reported");
      starts.putIfAbsent(service, 0L);
    }
    List<String> all = new ArrayList<>();
    if (uncounted > 0) {
      all.add("the audit has too many distinct flows to add up");
    }
    if (report.keptFromMillis() > foundedMillis) {
      all.add("the oldest counts are past retention");
    }
    Sightings sightings = Sightings.of(report).withViews(Traces.views(traces));
    return new Evidence(
            report.total().flows(), blind, all, sightings, Map.of(), starts, false, Map.of())
        .doubting(report.completeness());
  }

  /**
   * The same, with the corrections, adoptions and declared writes among these records. No count has
   * those.
   */
  public Evidence with(List<AuditEvent> records) {
    List<FlowCount> more = new ArrayList<>(flows);
    Map<String, Label> lowered = new HashMap<>(corrected);
    Set<String> stores = new HashSet<>(sightings.stores());
    Map<String, String> written = new HashMap<>(declared);
    Set<String> causes = new LinkedHashSet<>(blindToAll);
    for (AuditEvent event : records) {
      Declaration declaration = Declaration.of(event);
      declaration.tables().forEach(table -> written.putIfAbsent(table, event.source()));
      if (declaration.more()) {
        causes.add("many tables of " + event.destination() + " were written past the guard");
      }
      Label label = event.label();
      if (event.kind() == AuditEvent.Kind.CORRECTION && label != null) {
        lowered.merge(event.source(), label, Label::join);
      }
      for (String writer : Adoption.writers(event)) {
        more.add(
            new FlowCount(writer, event.destination(), Label.PUBLIC, FlowCount.Outcome.ALLOWED, 1));
        stores.add(event.destination());
      }
    }
    return new Evidence(
        more,
        blindServices,
        List.copyOf(causes),
        sightings.withStores(stores),
        lowered,
        starts,
        startsMissing,
        written);
  }

  /** The same, with the databases and renamings among these keys of the registry. */
  public Evidence withNames(Collection<String> registryKeys) {
    List<FlowCount> more = new ArrayList<>(flows);
    more.addAll(RegisteredNames.asCounts(registryKeys));
    Sightings counted = sightings.withDatabases(RegisteredNames.databases(registryKeys));
    return new Evidence(
        more, blindServices, blindToAll, counted, corrected, starts, startsMissing, declared);
  }

  /** The same, with a doubt if an answer may lack something. Each record is on two wardens. */
  public Evidence doubting(Completeness answer) {
    return answer.unreached().size() > 1 ? outOfReach("the audit is " + answer) : this;
  }

  /** The same, with one more cause for which any flow may be missing. */
  public Evidence doubting(String cause) {
    return doubting(cause, startsMissing);
  }

  private Evidence outOfReach(String cause) {
    return doubting(cause, true);
  }

  private Evidence doubting(String cause, boolean lacksStarts) {
    List<String> all = new ArrayList<>(blindToAll);
    all.add(cause);
    return new Evidence(
        flows, blindServices, all, sightings, corrected, starts, lacksStarts, declared);
  }

  private static Optional<String> flaw(Reporter reporter, long rollCall) {
    if (!reporter.hasRollCall()) {
      return Optional.of("an enforcer of an older release did not count columns");
    }
    if (!reporter.getSawLast() && reporter.getRollCall() < rollCall) {
      return Optional.of("an enforcer died or does not answer, so its last counts are missing");
    }
    if (!reporter.getSawFirst() || reporter.getSpansCount() > 2) {
      return Optional.of("some of an enforcer's counts are missing");
    }
    return reporter.getUncounted() > 0
        ? Optional.of("an enforcer had too many distinct flows to count")
        : Optional.empty();
  }
}
