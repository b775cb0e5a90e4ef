package dev.pmesh.cli.control;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.keyed.KeyedStores;
import dev.pmesh.cli.sql.MembersRows;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.policy.Members;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.MemberReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code pmesh consent show}. */
@Command(
    name = "show",
    description = "Show a member's choices, their history, and where the member's data may be.")
public final class MemberCommand extends AdminCommand {
  @Parameters(paramLabel = "MEMBER", description = "A number, a UUID or a text.")
  private String member;

  @Mixin private MembersRows databases;

  @Override
  int run(AdminClient admin) {
    MemberReport report = admin.consent().show(Members.refusalKey(member), true);
    report.getGapsList().forEach(gap -> output.note("warning: " + gap));
    MembersRows.Found held =
        databases.visit(
            control,
            new RemoteRegistry(admin.registry()),
            admin.policy(),
            (rows, problems) -> rows.count(member));
    held.problems().addAll(KeyedStores.unsearched(admin.policy()));
    databases.visitLake(control, new RemoteRegistry(admin.registry()), held, member);
    held.problems().forEach(problem -> output.note("warning: " + problem));
    Map<String, Object> fields = Fields.of(report);
    fields.put("stores", report.getStoresMap());
    fields.put("databases", held);
    output.result(
        fields,
        lines(report, held).stream().map(Output::printable).collect(Collectors.joining("\n")));
    return held.fellShort() ? UNREACHABLE : OK;
  }

  private static String rows(MembersRows.Found held) {
    if (held.problems().isEmpty()) {
      return held.describe();
    }
    return (held.rows().isEmpty() ? "unknown" : "at least " + held.describe())
        + ", as not all places were searched";
  }

  private List<String> lines(MemberReport report, MembersRows.Found held) {
    List<String> lines = new ArrayList<>();
    lines.add("Member " + member + (report.getErased() ? " is erased" : ""));
    for (var standing : report.getStandingsList()) {
      lines.add(
          "  %s: %s, by %s"
              .formatted(
                  standing.getPurpose(),
                  standing.getAllowed() ? "allowed" : "not allowed",
                  standing.getChosen() ? "choice" : "default"));
    }
    lines.add(report.getHistoryCount() == 0 ? "No choice is on record." : "History:");
    for (var step : report.getHistoryList()) {
      var choice = StampedChoices.plain(step.getChoice());
      String as =
          choice.member() == Members.refusalKey(member)
              ? ""
              : " as " + Members.spelling(choice.member());
      lines.add(
          "  %s  %s, by %s (audit id %s)"
              .formatted(
                  Instant.ofEpochMilli(step.getMillis()),
                  (choice.action() + " " + choice.purpose()).strip() + as,
                  step.getBy(),
                  step.getAuditId()));
    }
    lines.add("Stores that name their members:");
    new TreeMap<>(report.getStoresMap())
        .forEach((store, by) -> lines.add("  " + store + ", by " + by));
    lines.add("The member's rows: " + rows(held));
    lines.add("Destinations that may have had the member's data:");
    for (var to : report.getDestinationsList()) {
      lines.add(
          "  "
              + to.getName()
              + (to.getPurposesCount() == 0
                  ? ""
                  : ", for " + String.join(", ", to.getPurposesList()))
              + (to.getAllowed() ? "" : " (closed now)"));
    }
    lines.add(
        "Whether they had it is unknown. Counts name no member, so these are all that got any data,"
            + " whatever the id. 'pmesh audit flows' says what no count shows.");
    return lines;
  }
}
