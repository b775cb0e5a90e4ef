package dev.pmesh.cli.control;

import dev.pmesh.cli.audit.Moment;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.StoredPolicy;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy show}. */
@Command(name = "show", description = "Print the text of the current policy, or of an earlier one.")
public final class ShowCommand extends AdminCommand {
  record Result(HistoryCommand.Entry version, String text) {}

  static final class Which {
    @Parameters(paramLabel = "VERSION", description = "A version's number.")
    private long version;

    @Option(
        names = "--at",
        paramLabel = "TIME",
        converter = Moment.class,
        description = "The one in force at this age (30d), UTC date or ISO 8601 time.")
    private @Nullable Instant at;
  }

  @ArgGroup private @Nullable Which which;

  @Override
  int run(AdminClient admin) {
    PolicyQuery.Builder query = PolicyQuery.newBuilder();
    if (which != null && which.at != null) {
      query.setAtMillis(which.at.toEpochMilli());
    } else if (which != null) {
      query.setVersion(which.version);
    }
    StoredPolicy stored = admin.stored(query.build());
    if (!stored.hasYaml()) {
      output.note(
          stored.hasInfo()
              ? "That version's text is no longer kept."
              : "No policy had been applied.");
      return FAILED;
    }
    output.note("Version " + stored.getInfo().getVersion());
    output.result(
        new Result(new HistoryCommand.Entry(stored.getInfo()), stored.getYaml()),
        stored.getYaml().stripTrailing());
    return OK;
  }
}
