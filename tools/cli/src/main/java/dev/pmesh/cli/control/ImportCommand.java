package dev.pmesh.cli.control;

import dev.pmesh.cli.Invocation;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ChoiceImport;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.wire.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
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

  private long total;
  private long done;
  private long leftOut;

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
    long imported = total - leftOut;
    output.result(
        Map.of("imported", imported, "leftOut", leftOut),
        "Choices imported and fenced: " + imported);
    return OK;
  }

  private void load(AdminClient admin, Path file) throws IOException {
    Outset began = Invocation.outset();
    ConsentClient consent = admin.consent();
    Position position = consent.position(began);
    ChoiceImport choices = new ChoicesFile(file, separator, admin.policy(), ids).read();
    total = choices.size();
    var unfinished = new UnfinishedImport(admin.patientRegistry(), file);
    Position first = unfinished.begin(position);
    boolean mayBeOlder = unfinished.mayBeOlder();
    // A grant from before all editions lifts no refusal.
    Outset outset = Outset.at(mayBeOlder ? Position.getDefaultInstance() : first);
    ConsentClient.Committed committed = consent.load(choices, outset, this::advance);
    leftOut = committed.leftOut();
    consent.fence(committed.edition(), new FenceNotes(output, "the choices"));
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
    if (!choices.erasures().isEmpty()) {
      output.note("No row was deleted. Run 'pmesh consent erase --again' for the erased members'.");
    }
  }

  private synchronized void advance(long more) {
    done += more;
    output.progress(done, total);
  }
}
