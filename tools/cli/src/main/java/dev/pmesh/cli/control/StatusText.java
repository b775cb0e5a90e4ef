package dev.pmesh.cli.control;

import dev.pmesh.protocol.internal.link.Founders;
import dev.pmesh.protocol.wire.AuditStatus;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.PanelCensus;
import dev.pmesh.protocol.wire.RootReport;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** The control plane's status, in words. */
final class StatusText {
  static final int LEASES_SHOWN = 5;
  private static final String ROW = "%-12s %-22s %-12s %-10s %-8s %-8s %-12s %s";

  /** Many times the pause between sweeps, and as long as a root takes to count as stalled. */
  private static final long MOST_AUDIT_LAG_MILLIS = 10_000;

  private StatusText() {}

  static boolean healthy(ClusterStatus status) {
    return !status.getSuspended()
        && status.getDirectory().getUnreadCellsCount() == 0
        && status.getFenced() == status.getVersion()
        && !status.getUnsettled()
        && !status.getFencingChoices()
        && status.getDirectory().getAwaitedWardensCount() == 0
        && !noWardenGrants(status)
        && !ExpiryWarnings.anyExpired(status)
        && status.getNodesList().stream()
            .allMatch(
                node ->
                    node.getReachable()
                        && !node.getStalled()
                        && !hasNoPolicy(node, status)
                        && !lags(node)
                        && (!node.hasAsWarden()
                            || (node.getAudit().getWritable() && node.getAudit().getCaughtUp()))
                        && (!node.hasRoot()
                            || node.getRoot().getPhase() == RootReport.Phase.MEMBER));
  }

  private static boolean lags(NodeStatus node) {
    return node.getAudit().getCaughtUp()
        && node.getAudit().getRepairLagMillis() > MOST_AUDIT_LAG_MILLIS;
  }

  private static boolean noWardenGrants(ClusterStatus status) {
    return status.getVersion() > 0
        && status.getNodesList().stream()
            .allMatch(node -> node.getAsWarden().getGrantMillis() == 0);
  }

  /** Such a warden answers, but has heard from no root since its start. */
  private static boolean hasNoPolicy(NodeStatus node, ClusterStatus status) {
    return status.getVersion() > 0 && node.hasAsWarden() && node.getAsWarden().getVersion() == 0;
  }

  static String of(ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(headline(status));
    if (status.getUnsettled() && !status.getSuspended()) {
      lines.add(
          "It is not acknowledged: earlier copies may lack a category that their source has gained."
              + " See 'pmesh policy diff', and apply again.");
    }
    if (status.getFencingChoices()) {
      lines.add("A later change of consent, or a revocation, is not yet fenced.");
    }
    if (!status.getSuspended() && status.getDirectory().getAwaitedWardensCount() > 0) {
      lines.add(
          "The roots have started from their disks, and give no leases until most wardens of each cell have called. Start %s, or if they are gone for good, run 'pmesh policy apply --resume --without-audit'."
              .formatted(String.join(", ", status.getDirectory().getAwaitedWardensList())));
    }
    if (!status.getSuspended() && noWardenGrants(status)) {
      lines.add("No warden can grant a lease, so all traffic is refused once reserves run out.");
    }
    status.getNodesList().stream()
        .filter(node -> !status.getSuspended() && hasNoPolicy(node, status))
        .forEach(
            node ->
                lines.add(
                    "Warden %s has no policy yet. If that lasts, check its --roots."
                        .formatted(node.getNode().getName())));
    status.getNodesList().stream()
        .filter(StatusText::lags)
        .forEach(
            node ->
                lines.add(
                    "Warden %s is behind with the audit. Check its links to the other wardens."
                        .formatted(node.getNode().getName())));
    status.getNodesList().stream()
        .filter(node -> node.getAudit().getSealed() && !node.getAudit().getWritable())
        .forEach(
            node ->
                lines.add(
                    "Warden %s has a retired cell's folder, and takes no records. If it is to serve a new cell, stop it and delete the file 'sealed' there."
                        .formatted(node.getNode().getName())));
    for (String cell : status.getDirectory().getUnreadCellsList()) {
      lines.add(
          "Cell %s has turned up after a resume. No leases until two wardens of each cell have given the members' choices back, or 'pmesh policy apply --resume --without-audit'."
              .formatted(cell));
    }
    lines.addAll(ExpiryWarnings.of(status));
    if (status.getDirectory().hasShadow()) {
      lines.add("A candidate runs in shadow.");
    }
    for (CellEntry cell : status.getDirectory().getCellsList()) {
      if (cell.getState() != CellEntry.State.ACTIVE) {
        lines.add(
            "Cell %s is %s into %s."
                .formatted(cell.getName(), lower(cell.getState()), cell.getHeir()));
      }
    }
    lines.add("");
    lines.add(
        ROW.formatted(
            "NODE", "ADDRESS", "ROOT", "CELL", "VERSION", "GRANTS", "AUDIT LAG", "ENFORCERS"));
    status.getNodesList().forEach(node -> lines.add(row(node).stripTrailing()));
    Map<String, Long> refusals = refusals(status);
    if (!refusals.isEmpty()) {
      lines.add("\nRefused since the wardens started: " + refusals);
    }
    lines.addAll(panels(status));
    Set<String> late = new LinkedHashSet<>();
    for (NodeStatus node : status.getNodesList()) {
      for (GrantorStatus grantor : List.of(node.getAsWarden(), node.getAsRoot())) {
        grantor.getLaggingList().stream()
            .limit(LEASES_SHOWN)
            .forEach(lease -> late.add("  " + lease(lease, node.getNode().getName())));
      }
    }
    if (!late.isEmpty()) {
      lines.add("\nDelaying the fence:");
      lines.addAll(late);
    }
    return String.join("\n", lines);
  }

  /** What a fence would wait for if enforcers were lost, by the leader's count. */
  private static List<String> panels(ClusterStatus status) {
    PanelCensus census =
        status.getNodesList().stream()
            .filter(node -> node.getRoot().getLeader())
            .map(node -> node.getAsRoot().getPanels())
            .findFirst()
            .orElseGet(PanelCensus::getDefaultInstance);
    List<String> lines = new ArrayList<>();
    BiConsumer<Integer, String> say =
        (enforcers, what) -> {
          if (enforcers > 0) {
            lines.add("  for %d: %s".formatted(enforcers, what));
          }
        };
    say.accept(census.getZone(), "seconds, even with the whole availability zone");
    say.accept(census.getMachine(), "seconds, but the whole reserve if the availability zone goes");
    say.accept(census.getUnsigned(), "the whole reserve, since too few signers are in reach");
    say.accept(
        census.getUndeclared(), "the whole reserve, since no panel is set up (PMESH_MACHINE)");
    if (!lines.isEmpty()) {
      lines.add(0, "\nIf an enforcer's machine is lost, a fence waits,");
    }
    return lines;
  }

  static String lease(LeaseInfo lease, String grantor) {
    return "%s (%x%s) may use version %d for %d ms more, by %s"
        .formatted(
            lease.getHolder(),
            lease.getIncarnation(),
            lease.getConnected() || lease.getReserve() ? "" : ", not connected",
            lease.getFloor(),
            lease.getExpiresInMillis(),
            lease.getReserve() ? "its reserve" : "a grant from " + grantor);
  }

  private static String headline(ClusterStatus status) {
    if (Founders.areWaiting(status)) {
      return Founders.ADVICE;
    }
    if (status.getDirectory().getRevision() == 0) {
      return "The root that answered has not been admitted yet, so it knows no policy.";
    }
    if (status.getSuspended()) {
      return "Suspended after a restore: no leases until 'pmesh policy apply --resume'.";
    }
    if (status.getVersion() == 0) {
      return "No policy has been applied yet, so enforcers get no leases.";
    }
    return "Policy version %d is %s. Leases last %d ms, and reserves %d ms."
        .formatted(
            status.getVersion(),
            status.getFenced() == status.getVersion() ? "fenced" : "not yet fenced",
            status.getDirectory().getTermMillis(),
            status.getDirectory().getReserveMillis());
  }

  private static String row(NodeStatus node) {
    String name = node.getNode().getName();
    String address = node.getNode().getAddress();
    if (!node.getReachable()) {
      return ROW.formatted(name, address, "unreachable", "", "", "", "", "");
    }
    GrantorStatus grantor = node.hasAsWarden() ? node.getAsWarden() : node.getAsRoot();
    return ROW.formatted(
        name,
        address,
        node.hasRoot() ? root(node) : "-",
        node.hasAsWarden() ? node.getCell() : "-",
        grantor.getVersion(),
        grantor.getGrantMillis() == 0 ? "none" : grantor.getGrantMillis() + " ms",
        node.hasAudit() ? audit(node.getAudit()) : "-",
        new TreeMap<>(node.getAsWarden().getHoldersMap())
            .entrySet().stream()
                .map(held -> held.getValue() + " at version " + held.getKey())
                .collect(Collectors.joining(", ")));
  }

  private static String root(NodeStatus node) {
    if (node.getStalled()) {
      return "stalled";
    }
    return node.getRoot().getLeader() ? "leader" : lower(node.getRoot().getPhase());
  }

  private static String audit(AuditStatus audit) {
    if (!audit.getWritable()) {
      return "cannot write";
    }
    return audit.getCaughtUp() ? audit.getRepairLagMillis() + " ms" : "catching up";
  }

  /** Each warden of a cell hears the same reports, so a cell counts as its highest figure. */
  private static Map<String, Long> refusals(ClusterStatus status) {
    Map<String, Map<String, Long>> byCell = new TreeMap<>();
    for (NodeStatus node : status.getNodesList()) {
      Map<String, Long> cell = byCell.computeIfAbsent(node.getCell(), name -> new TreeMap<>());
      node.getAudit().getRefusalsMap().forEach((cause, n) -> cell.merge(cause, n, Math::max));
    }
    Map<String, Long> total = new TreeMap<>();
    byCell.values().forEach(cell -> cell.forEach((cause, n) -> total.merge(cause, n, Long::sum)));
    return total;
  }

  private static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
