package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.jdbc.Unenrolment;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh sql unenrol}. */
@Command(
    name = "unenrol",
    description = {
      "Remove all that enrolment added to a database, and keep its rows. Guards stop at once.",
      "The policy must let each table's label go to the sink unguarded:DATABASE.TABLE. The audit gets a record first."
    })
public final class UnenrolCommand implements Subcommand {
  @Option(
      names = "--gone",
      paramLabel = "NAME",
      description =
          "Only state that this database no longer exists, so that no fence waits for its open tables.")
  private @Nullable String gone;

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws SQLException {
    if (gone != null) {
      try (Decisions admin = new Decisions(control)) {
        Unenrolment.noteGone(gone, admin.registry(), admin.policy(), admin.who(), admin::record);
        output.result(
            Map.of("gone", gone, "auditId", admin.firstId()),
            gone + " counts as gone (audit id " + admin.firstId() + ")");
        return OK;
      }
    }
    try (Decisions admin = new Decisions(control);
        Connection operator = database.connect(control)) {
      List<String> tables =
          Unenrolment.unenrol(
              operator, admin.registry(), admin.policy(), admin.who(), admin::record);
      if (!admin.hasRecorded()) {
        output.result(Map.of("unenrolled", tables), "The database is not enrolled: nothing to do");
        return OK;
      }
      output.result(
          Map.of("unenrolled", tables, "auditId", admin.firstId()),
          "Tables unenrolled: " + tables.size() + " (audit id " + admin.firstId() + ")");
      return OK;
    }
  }
}
