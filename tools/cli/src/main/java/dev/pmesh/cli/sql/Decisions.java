package dev.pmesh.cli.sql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Erasure;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An admin's way to the control plane, for commands whose audit record comes first. */
final class Decisions implements AutoCloseable {
  private final Credentials credentials;
  private final AdminClient admin;
  private final List<AuditId> recorded = new ArrayList<>();

  Decisions(ControlOptions control) {
    credentials = control.credentials(Role.ADMIN);
    admin = control.client(credentials);
  }

  Registry registry() {
    return new RemoteRegistry(admin.registry());
  }

  Policy policy() {
    return admin.policy();
  }

  ConsentClient consent() {
    return admin.consent();
  }

  String who() {
    return credentials.identity().toString();
  }

  /** Returns once it is durable. */
  void record(AuditEvent event) {
    recordAll(List.of(event));
  }

  /** Returns once all are durable. */
  void recordAll(List<AuditEvent> events) {
    List<Cell> cells = admin.cells();
    try (AuditClient audit = new AuditClient(credentials, () -> cells)) {
      events.stream().map(audit::append).toList().forEach(id -> recorded.add(id.join()));
    }
  }

  /** All that the enforcers have counted, with a warning if that may not be all. */
  List<FlowCount> flows(Output output) {
    try (var audit = AuditReader.across(credentials, admin::knownCells)) {
      FlowReport report = audit.flows(Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE));
      if (!report.completeness().complete()
          || !report.gaps().isEmpty()
          || report.reporters().isEmpty()) {
        output.note(
            "warning: the audit may lack writes from after the backup. If the database went back too, list what its tables may have held in 'sources'.");
      }
      return report.total().flows();
    }
  }

  /** A restore may have brought erased members' rows back. Gives whether anybody is erased. */
  @CanIgnoreReturnValue
  boolean repeatErasures(Connection operator, Output output) throws SQLException {
    Policy policy = consent().inForce();
    if (policy.choices().hasErasures()) {
      Erasure erasure = new Erasure(operator, policy, registry());
      Map<String, Long> erased;
      try {
        erased = erasure.repeat(who(), this::record);
      } catch (Erasure.IncompleteException e) {
        output.note("warning: erased members' rows may be left: " + e.getMessage());
        erased = e.erased();
      }
      erased.forEach((table, rows) -> output.note("Rows erased again in " + table + ": " + rows));
    }
    return policy.choices().hasErasures();
  }

  boolean hasRecorded() {
    return !recorded.isEmpty();
  }

  String firstId() {
    return recorded.get(0).toString();
  }

  @Override
  public void close() {
    admin.close();
  }
}
