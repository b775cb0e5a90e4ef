package dev.pmesh.promisecheck.run;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.Search;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.policy.Policy;
import dev.pmesh.promisecheck.client.Categories;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.VersionInfo;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Copies the whole audit, once every warden answers, the policy's history and the sums into the
 * record.
 */
record Auditor(Machine machine) {
  boolean copy() {
    Policy policy = machine.control.policy();
    Categories categories = new Categories(name -> policy.label(List.of(name)));
    Completeness copied =
        machine.audit.search(
            Search.ALL.pageSize(10_000),
            found -> {
              machine.recorder.add(event(found, categories));
              return true;
            });
    if (!copied.complete()) {
      throw new IllegalStateException("Wardens did not answer: " + copied.unreached());
    }
    return true;
  }

  boolean copyHistory() {
    for (VersionInfo info : machine.control.history()) {
      long version = info.getVersion();
      String yaml =
          machine.control.stored(PolicyQuery.newBuilder().setVersion(version).build()).getYaml();
      machine.recorder.add(
          new Event(Kind.KEPT, Hop.NONE, "policy", version, 0, 0, 0, 0, Rules.hash(yaml)));
    }
    return true;
  }

  boolean copySums() throws SQLException {
    try (Connection operator =
            Postgres.dataSource(machine.databases(), machine.operator).getConnection();
        Statement statement = operator.createStatement();
        ResultSet row = statement.executeQuery("SELECT id, n FROM sums")) {
      while (row.next()) {
        machine.recorder.add(
            new Event(
                Kind.STORED, Hop.SUM, Rules.SUMS, row.getLong(1), 0, 0, 0, 0, row.getString(2)));
      }
    }
    return true;
  }

  private static Event event(AuditRecord found, Categories categories) {
    AuditEvent event = found.event();
    int label = event.label() == null ? Event.NO_LABEL : categories.bits(event.label());
    String key =
        event.kind() == AuditEvent.Kind.DECLASSIFY ? event.reference() : found.id().toString();
    return new Event(
        Kind.AUDITED,
        Hop.NONE,
        event.destination(),
        event.policyVersion(),
        0,
        label,
        0,
        0,
        event.kind() + " " + key);
  }
}
