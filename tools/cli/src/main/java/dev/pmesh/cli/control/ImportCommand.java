package dev.pmesh.cli.control;

import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.internal.link.StampedChoices;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh consent import}. */
@Command(
    name = "import",
    description = {
      "Make the choices in a CSV file, in its order. Returns once every enforcer obeys them.",
      "The whole file is checked first. If the import is cut short, run it again."
    })
public final class ImportCommand extends AdminCommand {
  @Parameters(
      paramLabel = "FILE",
      description =
          "Its first row names the columns member, purpose and choice (grant or withdraw).")
  private Path file;

  @Option(
      names = "--separator",
      defaultValue = ",",
      description = "Between columns (default: a comma).")
  private char separator;

  @Mixin private MemberIds ids;

  private final List<Choice> pending = new ArrayList<>();
  private long done;
  private long edition;

  @Override
  int run(AdminClient admin) throws IOException {
    ChoicesFile choices = new ChoicesFile(file, separator, admin.policy(), ids);
    long total = choices.read(checked -> {});
    ConsentClient consent = admin.consent();
    choices.read(
        choice -> {
          pending.add(choice);
          if (pending.size() == StampedChoices.LARGEST_BATCH) {
            commit(consent, total);
          }
        });
    commit(consent, total);
    consent.fence(edition, new FenceNotes(output, "the choices"));
    output.result(Map.of("imported", done), "Choices imported and fenced: " + done);
    return OK;
  }

  private void commit(ConsentClient consent, long total) {
    if (!pending.isEmpty()) {
      edition = consent.commit(pending);
      done += pending.size();
      pending.clear();
      output.progress(done, Math.max(done, total));
    }
  }
}
