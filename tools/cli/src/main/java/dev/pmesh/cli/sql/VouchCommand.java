package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.jdbc.Vouching;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh sql vouch}. */
@Command(
    name = "vouch",
    description = {
      "State that this server is the primary, and whether its volume was rolled back.",
      "Needed after a crash that nothing witnessed, and after a restore of the control plane."
          + " The audit gets a record first."
    })
public final class VouchCommand implements Subcommand {
  /** There is no default, since one claim can leak and the other closes tables. */
  static final class Claim {
    @Option(
        names = "--rolled-back",
        description =
            "It was, or may have been. All rows are then read under their table's high-water label.")
    boolean rolledBack;

    @Option(
        names = "--not-rolled-back",
        description = "It has every commit that was confirmed. If that is false, rows can leak.")
    boolean whole;

    @Option(
        names = "--column",
        paramLabel = "TABLE.COLUMN",
        description =
            "In place of either: its sources cover all that an untraced migration filled it with. Repeatable.")
    List<String> columns = new ArrayList<>();
  }

  @ArgGroup private @Nullable Claim claim;

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws SQLException {
    String id;
    try (Decisions admin = new Decisions(control);
        Connection operator = database.connect(control)) {
      if (claim == null || (claim.rolledBack == claim.whole && claim.columns.isEmpty())) {
        return withoutAClaim(Vouching.isDue(operator, admin.registry()));
      }
      if (claim.rolledBack || claim.whole) {
        Vouching.recallWrites(
            operator, admin.registry(), admin.policy(), () -> admin.flows(output));
        admin.repeatErasures(operator, output);
      }
      if (claim.rolledBack) {
        Vouching.admitLoss(operator, admin.registry(), admin.policy(), admin.who(), admin::record);
      } else if (claim.whole) {
        Vouching.vouch(operator, admin.registry(), admin.policy(), admin.who(), admin::record);
      }
      for (String column : claim.columns) {
        Vouching.vouchForColumn(operator, column, admin.policy(), admin.who(), admin::record);
      }
      id = admin.firstId();
    }
    String subject = claim.whole ? "the database" : String.join(", ", claim.columns);
    String done = claim.rolledBack ? "Recorded a possible rollback" : "Vouched for " + subject;
    output.result(Map.of("auditId", id), done + " (audit id " + id + ")");
    return OK;
  }

  private int withoutAClaim(boolean due) {
    if (due) {
      throw new IllegalArgumentException(
          "say --not-rolled-back if you know that the database lost no commit, or else --rolled-back");
    }
    output.result(Map.of("due", false), "Nothing is in doubt, and nothing was recorded");
    return OK;
  }
}
