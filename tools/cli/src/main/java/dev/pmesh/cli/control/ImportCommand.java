package dev.pmesh.cli.control;

import dev.pmesh.cli.Invocation;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Claims;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh consent import}. */
@Command(
    name = "import",
    description = {
      "Make the choices in a CSV file, in its order. Returns once every enforcer obeys them.",
      "The whole file is checked first. If the import is cut short, run it again.",
      "A grant is left out if its member has withdrawn since the first of those runs began."
    })
public final class ImportCommand extends AdminCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description =
          "Its first row names the columns member, purpose and choice (grant, withdraw or erase).")
  private @Nullable Path file;

  @Option(
      names = "--complete",
      description =
          "Say that the roots now lack no choice that an earlier control plane had. Roots that"
              + " started empty take no opt_out until then. If there are none, give no FILE.")
  private boolean complete;

  @Option(
      names = "--separator",
      defaultValue = ",",
      description = "Between columns (default: a comma).")
  private char separator;

  @Mixin private MemberIds ids;

  private Choices lastWords = Choices.NONE;
  private Claims claims = Claims.NONE;
  private long total;
  private long done;
  private long leftOut;
  private long edition;

  @Override
  int run(AdminClient admin) throws IOException {
    if (file == null && !complete) {
      throw new IllegalArgumentException("give a FILE of choices, or --complete");
    }
    if (file != null) {
      load(admin, file);
    }
    if (complete) {
      admin.consent().declareComplete();
      output.note("The members' choices count as complete.");
    }
    long imported = done - leftOut;
    output.result(
        Map.of("imported", imported, "leftOut", leftOut),
        "Choices imported and fenced: " + imported);
    return OK;
  }

  private void load(AdminClient admin, Path file) throws IOException {
    Outset began = Invocation.outset();
    ConsentClient consent = admin.consent();
    Position position = consent.position(began);
    Policy policy = consent.inForce();
    ChoicesFile choices = new ChoicesFile(file, separator, policy, ids);
    total = inBatches(choices, all -> true, this::note);
    var unfinished = new UnfinishedImport(admin.patientRegistry(), file);
    Outset outset = Outset.at(unfinished.begin(position));
    // These go first, while the roots still remember who has withdrawn since.
    Predicate<Choice> lifts =
        choice ->
            choice.action() == Choice.Action.GRANT
                && StampedChoices.isRefused(policy.choices(), choice);
    boolean mayBeOlder = unfinished.mayBeOlder();
    inBatches(choices, lifts, mayBeOlder ? this::leaveOut : some -> commit(consent, some, outset));
    inBatches(choices, lifts.negate(), some -> commit(consent, some, outset));
    consent.fence(edition, new FenceNotes(output, "the choices"));
    unfinished.end();
    if (mayBeOlder && leftOut > 0) {
      output.note(
          "The roots were restored, and may have lost an earlier run. If this file is newer than its members' withdrawals, run it again.");
    }
    if (leftOut > 0) {
      output.note(
          "Grants left out, as their members may have withdrawn since the import began: "
              + leftOut);
    }
    if (lastWords.hasErasures()) {
      output.note("No row was deleted. Run 'pmesh consent erase --again' for the erased members'.");
    }
  }

  /** Gives the number of all choices in the file. */
  private static long inBatches(
      ChoicesFile choices, Predicate<Choice> wanted, Consumer<List<Choice>> out)
      throws IOException {
    List<Choice> pending = new ArrayList<>();
    long all =
        choices.read(
            choice -> {
              if (wanted.test(choice)) {
                pending.add(choice);
              }
              if (pending.size() == StampedChoices.LARGEST_BATCH) {
                out.accept(pending);
                pending.clear();
              }
            });
    if (!pending.isEmpty()) {
      out.accept(pending);
    }
    return all;
  }

  private void commit(ConsentClient consent, List<Choice> rows, Outset outset) {
    List<Choice> standing = rows.stream().filter(this::isLastWord).toList();
    if (!standing.isEmpty()) {
      ConsentClient.Committed committed = consent.offer(standing, outset);
      edition = committed.edition();
      leftOut += committed.leftOut();
    }
    done += rows.size();
    output.progress(done, Math.max(done, total));
  }

  private void leaveOut(List<Choice> rows) {
    leftOut += rows.stream().filter(this::isLastWord).count();
    done += rows.size();
  }

  private void note(List<Choice> rows) {
    lastWords = lastWords.with(rows);
    claims = claims.with(rows);
  }

  /** Where two ids have one key, the roots get all that they say. */
  private boolean isLastWord(Choice choice) {
    return claims.isShared(choice.member())
        || StampedChoices.isRefused(lastWords, choice) != (choice.action() == Choice.Action.GRANT);
  }
}
