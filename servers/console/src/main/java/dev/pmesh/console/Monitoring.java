package dev.pmesh.console;

import dev.pmesh.audit.AuditNode;
import dev.pmesh.control.ControlNode;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.RootReport;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Health and metrics. They ask no other node, so they answer during an outage too. */
record Monitoring(ControlNode node) {
  void addTo(Router router) {
    router.add("GET /health/live", Audience.PROBES, e -> e.json(Map.of("live", true)));
    router.add("GET /health/ready", Audience.PROBES, this::ready);
    router.add(
        "GET /api/v1/node", Audience.STAFF, e -> e.json(Map.of("name", node.config().name())));
    router.add("GET /metrics", Audience.MONITORS, this::metrics);
  }

  private void ready(Exchange exchange) throws IOException {
    List<String> problems = problems();
    exchange.status(problems.isEmpty() ? 200 : 503);
    exchange.json(Map.of("ready", problems.isEmpty(), "problems", problems));
  }

  private List<String> problems() {
    NodeStatus status = node.status();
    List<String> problems = new ArrayList<>();
    if (status.hasRoot() && status.getRoot().getPhase() != RootReport.Phase.MEMBER) {
      problems.add("the root has not caught up");
    }
    if (node.credentials().nearingEnd().filter(Instant.now()::isAfter).isPresent()) {
      problems.add("the node's credentials have expired");
    }
    if (status.getStalled()) {
      problems.add("the root cannot commit");
    }
    if (status.hasAsWarden() && status.getAsWarden().getGrantMillis() == 0) {
      problems.add("the warden cannot grant leases");
    }
    AuditNode audit = node.auditNode();
    if (audit != null && !audit.stats().caughtUp()) {
      problems.add("the audit has not caught up");
    }
    if (audit != null && !audit.stats().writable()) {
      problems.add("the audit disk is full or failing");
    } else if (status.getAudit().getSealed() && !status.getAudit().getWritable()) {
      problems.add("the folder is a retired cell's, and takes no records");
    }
    return problems;
  }

  private void metrics(Exchange exchange) throws IOException {
    Metrics metrics = new Metrics();
    metrics.addNode(node.status(), problems().isEmpty());
    AuditNode audit = node.auditNode();
    if (audit != null) {
      metrics.addAudit(audit.stats());
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, metrics.snapshots());
    exchange.send(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
