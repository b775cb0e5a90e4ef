package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.control.FenceNotes;
import dev.pmesh.cli.control.MemberIds;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.ConsentClient;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh consent erase}. */
@Command(
    name = "erase",
    description = {
      "Withdraw every purpose for a member, and delete the member's rows and tombstones.",
      "If it fails halfway, run it again."
    })
public final class EraseCommand implements Subcommand {
  static final class Whom {
    @Parameters(paramLabel = "MEMBER", description = "A number, a UUID or a text.")
    @Nullable String member;

    @Option(
        names = "--again",
        description =
            "In place of one member: all who are erased, as after a restore. Reads every row.")
    boolean again;
  }

  @ArgGroup(multiplicity = "1")
  private Whom whom;

  @Mixin private MemberIds ids;
  @Mixin private MembersRows databases;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() {
    String member = whom.member;
    Choice erasure = member == null ? null : ids.reading().erase(member);
    Set<String> lookalikes = new TreeSet<>();
    MembersRows.Found erased;
    try (Decisions admin = new Decisions(control)) {
      ConsentClient consent = admin.consent();
      if (erasure != null) {
        consent.fence(consent.commit(List.of(erasure)), new FenceNotes(output, "the erasure"));
      }
      erased =
          databases.visit(
              control,
              admin.registry(),
              consent.inForce(),
              rows -> {
                if (member == null) {
                  return rows.repeat(admin.who(), admin::record);
                }
                lookalikes.addAll(rows.lookalikes(member));
                var hers = rows.erase(member, admin.who(), admin::record);
                if (rows.isBehind()) {
                  rows.repeat(admin.who(), admin::record);
                }
                return hers;
              });
    }
    lookalikes.forEach(
        id ->
            erased
                .problems()
                .add("some have the id " + id + ": erase that too if it is the same member's"));
    erased.problems().forEach(problem -> output.note("pmesh: rows may be left: " + problem));
    output.result(erased, "Rows erased: " + erased.describe());
    return erased.problems().isEmpty() ? OK : FAILED;
  }
}
