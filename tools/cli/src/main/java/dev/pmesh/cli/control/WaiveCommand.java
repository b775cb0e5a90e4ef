package dev.pmesh.cli.control;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pmesh policy waive}. */
@Command(
    name = "waive",
    description = "As an owner, let one change leave earlier copies in some stores unlabelled.")
public final class WaiveCommand extends OwnerCommand {
  /** A waiver, here and in the history. */
  record Result(
      String owner,
      List<String> categories,
      List<String> stores,
      boolean unrecorded,
      boolean memory,
      String reason,
      String auditId) {
    Result(Waiver waiver) {
      this(
          waiver.getOwner(),
          waiver.getCategoriesList(),
          waiver.getStoresList(),
          waiver.getUnrecorded(),
          waiver.getMemory(),
          waiver.getReason(),
          waiver.getAuditId());
    }

    String text() {
      return "%s waived %s in %d named stores%s%s: %s (audit record %s)"
          .formatted(
              owner,
              String.join(", ", categories),
              stores.size(),
              unrecorded ? " and wherever no flow was recorded" : "",
              memory ? " and in the memory of running services" : "",
              reason,
              auditId);
    }
  }

  static final class Which {
    @Option(
        names = "--store",
        paramLabel = "NAME",
        split = ",",
        description = "Stores that 'policy diff' shows as open.")
    private List<String> stores = new ArrayList<>();

    @Option(
        names = "--unrecorded",
        description = "All that are listed only because the recorded flows have gaps.")
    private boolean unrecorded;

    @Option(names = "--all", description = "All that are open now.")
    private boolean all;
  }

  @ArgGroup(exclusive = false, multiplicity = "1")
  private Which which;

  @Option(
      names = {"-m", "--reason"},
      required = true,
      description = "Why, for the audit and the history.")
  private String reason = "";

  @Override
  int run(AdminClient admin) throws IOException {
    WaiveRequest.Builder request =
        WaiveRequest.newBuilder()
            .setChange(change())
            .addAllStores(which.stores)
            .setUnrecorded(which.unrecorded)
            .setAll(which.all)
            .setReason(reason);
    if (replaces != null) {
      request.setReplaces(replaces);
    }
    Result waiver = new Result(admin.waive(request.build()));
    output.result(waiver, waiver.text());
    return OK;
  }
}
