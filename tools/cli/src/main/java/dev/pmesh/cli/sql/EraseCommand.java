package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.control.FenceNotes;
import dev.pmesh.cli.control.MemberIds;
import dev.pmesh.cli.keyed.KeyedStores;
import dev.pmesh.jdbc.Erasure;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.ConsentClient;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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
      "Withdraw every purpose for members, and delete their rows, tombstones and keys.",
      "If it fails halfway, run it again."
    })
public final class EraseCommand implements Subcommand {
  static final class Whom {
    @Parameters(paramLabel = "MEMBER", arity = "1..*", description = "A number, a UUID or a text.")
    List<String> members = new ArrayList<>();

    @Option(
        names = "--file",
        paramLabel = "FILE",
        description = "In place of those: one id on each line, in UTF-8, with no heading.")
    @Nullable Path file;

    @Option(
        names = "--again",
        description = "In place of those: all who are erased, as after a restore. Reads every row.")
    boolean again;
  }

  @ArgGroup(multiplicity = "1")
  private Whom whom;

  @Mixin private MemberIds ids;
  @Mixin private MembersRows databases;
  @Mixin private KeyedStores keyed;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    List<String> members = whom.file == null ? whom.members : read(whom.file);
    List<Choice> erasures = members.stream().map(ids.reading()::erase).toList();
    MembersRows.Found erased;
    try (Decisions admin = new Decisions(control)) {
      ConsentClient consent = admin.consent();
      if (!whom.again) {
        consent.fence(consent.commit(erasures), new FenceNotes(output, "the erasure"));
      }
      Policy policy = consent.inForce();
      erased =
          databases.visit(
              control,
              admin.registry(),
              policy,
              (rows, problems) ->
                  whom.again
                      ? rows.repeat(admin.who(), admin::record)
                      : erase(members, rows, admin, problems));
      keyed.erase(policy, erased);
      if (keyed.given() && Erasure.databases(admin.registry(), policy).isEmpty()) {
        erased.needsNoDatabase();
      }
      databases.visitLake(control, admin.registry(), erased, null);
    }
    erased.problems().forEach(problem -> output.note("pmesh: rows may be left: " + problem));
    erased.receipts().forEach(receipt -> output.note(receipt.describe()));
    output.result(erased, "Rows erased: " + erased.describe());
    return erased.problems().isEmpty() ? OK : FAILED;
  }

  private static Map<String, Long> erase(
      List<String> members, Erasure rows, Decisions admin, Consumer<String> problems)
      throws SQLException {
    Map<String, Long> theirs =
        rows.erase(
            members,
            admin.who(),
            admin::recordAll,
            id ->
                problems.accept(
                    "some have the id " + id + ": erase that too if it is the same member's"));
    try {
      if (rows.isBehind()) {
        rows.repeat(admin.who(), admin::record);
      }
    } catch (SQLException e) {
      // The receipt must still have what went of theirs.
      problems.accept(String.valueOf(e.getMessage()));
    }
    return theirs;
  }

  /** The whole file is checked before anybody is erased. */
  private List<String> read(Path file) throws IOException {
    List<String> lines;
    try {
      lines =
          Files.readString(file).replaceFirst("^\uFEFF", "").lines().map(String::strip).toList();
    } catch (CharacterCodingException e) {
      throw new IOException(file + ": is not in UTF-8", e);
    }
    for (int line = 0; line < lines.size(); line++) {
      try {
        if (!lines.get(line).isEmpty()) {
          var unused = ids.reading().erase(lines.get(line));
        }
      } catch (IllegalArgumentException e) {
        throw new IOException(file + ": line " + (line + 1) + ": " + e.getMessage(), e);
      }
    }
    List<String> members = lines.stream().filter(id -> !id.isEmpty()).distinct().toList();
    if (members.isEmpty()) {
      throw new IOException(file + ": names no member");
    }
    return members;
  }
}
