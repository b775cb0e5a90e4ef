package dev.pmesh.console;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.pmesh.audit.AuditNode;
import dev.pmesh.protocol.wire.Expiring;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.NodeStatus;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One node's state as Prometheus metrics. */
final class Metrics {
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();

  void addNode(NodeStatus status, boolean ready) {
    gauge("ready", "1 if /health/ready finds no problem.", ready ? 1 : 0);
    Set<Labels> listed = new HashSet<>();
    for (Expiring soonest : status.getExpiringList()) {
      Labels holder = Labels.of("role", soonest.getRole(), "name", soonest.getName());
      if (listed.add(holder)) {
        double left = (soonest.getAtMillis() - System.currentTimeMillis()) / 1e3;
        gauge("certificate_left_seconds", "For those that expire soon.", holder, left);
      }
    }
    gauge("certificates_expiring", "Holders whose credentials expire soon.", listed.size());
    if (status.hasRoot()) {
      gauge("root_leader", "1 if this root leads Raft.", status.getRoot().getLeader() ? 1 : 0);
      addGrantor("root", status.getAsRoot());
    }
    if (status.hasAsWarden()) {
      addGrantor("warden", status.getAsWarden());
    }
  }

  private void addGrantor(String role, GrantorStatus grantor) {
    Labels as = Labels.of("as", role);
    gauge("policy_version", "The newest version held.", as, grantor.getVersion());
    gauge("clear_version", "No grant allows an older version.", as, grantor.getClear());
    gauge("grant_seconds", "How long a grant given now lasts.", as, grantor.getGrantMillis() / 1e3);
    gauge("fence_waiting", "Holders that delay a fence.", as, grantor.getLaggingTotal());
    grantor
        .getHoldersMap()
        .forEach(
            (version, holders) ->
                gauge(
                    "leases",
                    "Connected holders, by the version that they hold.",
                    as.add("version", version.toString()),
                    holders));
    grantor.getLaggingList().stream()
        .collect(groupingBy(LeaseInfo::getHolder, counting()))
        .forEach(
            (holder, count) ->
                gauge(
                    "fence_delayed_by",
                    "The first few holders that delay a fence, by name.",
                    as.add("holder", holder),
                    count));
  }

  void addAudit(AuditNode.Stats audit) {
    gauge("audit_caught_up", "1 if it has all its cell's records.", audit.caughtUp() ? 1 : 0);
    gauge("audit_writable", "0 while the disk is full or failing.", audit.writable() ? 1 : 0);
    gauge("audit_log_bytes", "The size of the audit's logs.", Labels.EMPTY, audit.bytes());
    gauge(
        "audit_commit_lag_seconds",
        "How long the oldest unsynced batch has waited.",
        audit.commitLag().toNanos() / 1e9);
    gauge(
        "audit_repair_lag_seconds",
        "The time since the stalest warden of the cell was compared.",
        audit.repairLag().toNanos() / 1e9);
    counter("audit_records", "Records taken from writers.", Labels.EMPTY, audit.appended());
    audit
        .refusals()
        .forEach(
            (cause, count) ->
                counter(
                    "refusals",
                    "Refusals that enforcers reported to this warden's cell.",
                    Labels.of("cause", cause),
                    count));
  }

  MetricSnapshots snapshots() {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
    return all.build();
  }

  private void gauge(String name, String help, Number value) {
    gauge(name, help, Labels.EMPTY, value);
  }

  private void gauge(String name, String help, Labels labels, Number value) {
    gauges
        .computeIfAbsent(name, key -> GaugeSnapshot.builder().name("pmesh_" + key).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  private void counter(String name, String help, Labels labels, Number value) {
    counters
        .computeIfAbsent(name, key -> CounterSnapshot.builder().name("pmesh_" + key).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }
}
