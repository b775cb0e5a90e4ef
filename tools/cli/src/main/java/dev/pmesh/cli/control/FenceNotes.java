package dev.pmesh.cli.control;

import dev.pmesh.cli.Output;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.LeaseInfo;
import java.util.function.Consumer;

/** Tells whom a fence waits for, and less often as it goes on. */
public final class FenceNotes implements Consumer<FenceProgress> {
  private static final int SHOWN_IN_A_ROW = 5;

  private final Output output;
  private final String change;
  private int waits;

  /** {@code change} is what to call the thing that is being fenced. */
  public FenceNotes(Output output, String change) {
    this.output = output;
    this.change = change;
  }

  @Override
  public void accept(FenceProgress progress) {
    if (progress.getCheckingCopies()) {
      output.note("Looking for copies that were made meanwhile");
    } else if (!progress.getFenced()
        && (++waits <= SHOWN_IN_A_ROW || waits % SHOWN_IN_A_ROW == 0)) {
      output.note("Waiting for roots " + String.join(", ", progress.getWaitingRootsList()));
      progress.getWaitingForList().stream()
          .limit(StatusText.LEASES_SHOWN)
          .forEach(lease -> output.note("  " + StatusText.lease(lease, lease.getGrantor())));
      if (progress.getWaitingForCount() > StatusText.LEASES_SHOWN) {
        output.note("  and more: " + progress.getWaitingLeases() + " enforcer leases are behind");
      }
      if (progress.getWaitingForList().stream().anyMatch(LeaseInfo::getReserve)) {
        output.note("  Enforcers that answer obey " + change + " already.");
      }
    }
  }
}
