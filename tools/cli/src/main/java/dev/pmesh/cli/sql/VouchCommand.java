package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Vouching;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh sql vouch}. */
@Command(
    name = "vouch",
    description = {
      "State that this server is the primary, and that its volume was never rolled back.",
      "Needed after a crash that no standby witnessed, and after a restore of the control plane."
          + " The audit gets a record first."
    })
public final class VouchCommand implements Subcommand {
  @Option(
      names = "--rolled-back",
      description =
          "State instead that it was, or may have been. All rows are then read under their table's"
              + " high-water label.")
  private boolean rolledBack;

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws SQLException {
    Credentials credentials = control.credentials(Role.ADMIN);
    List<AuditId> recorded = new ArrayList<>();
    try (AdminClient admin = control.client(credentials);
        Connection operator = database.connect(control)) {
      List<Cell> cells = admin.cells();
      try (AuditClient audit = new AuditClient(credentials, () -> cells)) {
        Registry registry = new RemoteRegistry(admin.registry());
        String who = credentials.identity().toString();
        Consumer<AuditEvent> record = event -> recorded.add(audit.append(event).join());
        if (rolledBack) {
          Vouching.admitLoss(operator, registry, admin.policy(), who, record);
        } else {
          Vouching.vouch(operator, registry, admin.policy(), who, record);
        }
      }
    }
    String id = recorded.get(0).toString();
    String done = rolledBack ? "Recorded a possible rollback" : "Vouched for the database";
    output.result(Map.of("auditId", id), done + " (audit id " + id + ")");
    return OK;
  }
}
