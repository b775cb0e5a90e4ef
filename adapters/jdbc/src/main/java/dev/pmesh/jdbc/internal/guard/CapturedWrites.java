package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.ChangeCapture;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import java.sql.SQLException;
import java.util.List;

/**
 * Checks a write against the sink that stands for a table's {@link ChangeCapture}. The log has the
 * whole row, whichever columns were set, and its reader goes by no label and no member's choice.
 */
final class CapturedWrites {
  private CapturedWrites() {}

  static void check(Session session, Input whole, Label written) throws SQLException {
    Table table = whole.table();
    if (!table.mayBeCaptured()) {
      return;
    }
    table.capture().refresh(session.beside());
    List<String> columns = table.capture().columns(table).orElse(null);
    if (columns != null) {
      Policy policy = session.readers().gate().policy();
      Label row =
          whole.held(policy, table.highWater().join(written)).join(table.source(policy, columns));
      send(session, table.capture(), table.name(), row, table.subject(policy).orElse(""));
    }
  }

  /** The same for the rows of CREATE TABLE AS. */
  static void checkNewTable(
      Session session, ChangeCapture capture, String name, Target table, Label rows)
      throws SQLException {
    capture.refresh(session.access());
    if (capture.takesAllTables()) {
      Policy policy = session.readers().gate().policy();
      send(session, capture, name, rows, policy.consent().subject(table.name()).orElse(""));
    }
  }

  /** With no sink it fails, since a block would make a consumer skip its record. */
  private static void send(
      Session session, ChangeCapture capture, String table, Label row, String subject)
      throws SQLException {
    Gate gate = session.readers().gate();
    Policy policy = gate.policy();
    Label label = row.withoutSubjects();
    if (subject.equals(Consent.NONE) || subject.equals(Consent.AGGREGATES)) {
      label = Whose.nobodys(policy, label);
    } else if (policy.consent().isUsed() && (!subject.isEmpty() || row.subjects().hasMembers())) {
      label = label.about(Subjects.UNKNOWN);
    }
    String sink = capture.sinkOf(table);
    if (policy
        .rules()
        .entryFor(sink)
        .filter(it -> it.startsWith(ChangeCapture.SINKS))
        .isPresent()) {
      new TableChecks(gate, gate.target(sink).asExit()).send(label);
    } else if (!label.equals(Label.PUBLIC) && !label.equals(Label.PUBLIC.apartFromConsent())) {
      throw new SQLException(
          "logical replication streams the changes of %s, and the policy has no sink '%s' for its readers"
              .formatted(table, sink),
          "55000");
    }
  }
}
