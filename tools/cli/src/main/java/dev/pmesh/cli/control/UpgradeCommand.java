package dev.pmesh.cli.control;

import dev.pmesh.protocol.admin.AdminClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pmesh control upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Begin to write the newest formats, once every process reads them. Safe to run again.",
      "There is no way back: afterwards, older builds are refused."
    })
public final class UpgradeCommand extends AdminCommand {
  record Result(Map<String, Integer> written) {}

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NAME",
      description = "Silent control nodes, and brokers and keepers, that are gone for good.")
  private Set<String> without = new HashSet<>();

  @Override
  Duration patience() {
    return AdminClient.FOR_FENCES;
  }

  @Override
  int run(AdminClient admin) {
    admin.upgrade(without, new FenceNotes(output, "the upgrade"));
    Map<String, Integer> written = new TreeMap<>();
    admin.status().getFormatsList().forEach(f -> written.put(f.getName(), f.getNewest()));
    output.result(new Result(written), "The newest formats are written.");
    return OK;
  }
}
