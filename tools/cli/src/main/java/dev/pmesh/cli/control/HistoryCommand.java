package dev.pmesh.cli.control;

import dev.pmesh.cli.Output;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.VersionInfo;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code pmesh policy history}. */
@Command(name = "history", description = "List the committed versions, oldest first.")
public final class HistoryCommand extends AdminCommand {
  record Entry(
      long version,
      String committed,
      String author,
      List<String> approvedBy,
      String comment,
      List<WaiveCommand.Result> waivers) {
    Entry(VersionInfo info) {
      this(
          info.getVersion(),
          Instant.ofEpochMilli(info.getCommittedMillis()).toString(),
          info.getAuthor(),
          info.getApprovedByList(),
          info.getComment(),
          info.getWaiversList().stream().map(WaiveCommand.Result::new).toList());
    }
  }

  @Override
  int run(AdminClient admin) {
    for (VersionInfo info : admin.history()) {
      Entry entry = new Entry(info);
      String owners = String.join(", ", entry.approvedBy);
      String line =
          "%4d  %-24s  %s%s  %s"
              .formatted(
                  entry.version,
                  entry.committed,
                  entry.author,
                  owners.isEmpty() ? "" : " (approved by " + owners + ")",
                  entry.comment);
      StringBuilder text = new StringBuilder(Output.printable(line.stripTrailing()));
      entry.waivers.forEach(w -> text.append("\n      ").append(Output.printable(w.text())));
      output.result(entry, text.toString());
    }
    return OK;
  }
}
