package dev.pmesh.cli.control;

import dev.pmesh.protocol.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pmesh control backup}. */
@Command(
    name = "backup",
    description = "Save the policy, its history and the registry to a new file.")
public final class BackupCommand extends AdminCommand {
  record Result(String file, long bytes) {}

  @Parameters(paramLabel = "FILE", description = "Where to write. It must not exist.")
  private Path file;

  @Override
  int run(AdminClient admin) throws IOException {
    if (Files.exists(file)) {
      throw new IOException(file + ": exists already");
    }
    byte[] backup = admin.backup().toByteArray();
    Files.write(file, backup, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    output.result(
        new Result(file.toString(), backup.length), "Wrote " + backup.length + " bytes to " + file);
    return OK;
  }
}
