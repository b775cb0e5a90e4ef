package dev.pmesh.control.root;

import dev.pmesh.control.ledger.FormatSteps;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.Formats;
import dev.pmesh.protocol.wire.UpgradeProgress;
import dev.pmesh.protocol.wire.UpgradeRequest;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/** Takes an upgrade of formats one step on. The ledger has all its state, so any root can go on. */
record UpgradeDesk(Consensus consensus, Survey survey, Channels channels) {
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(2);

  UpgradeProgress step(UpgradeRequest request) throws IOException {
    Ledger ledger = consensus.read();
    Formats inUse = ledger.view().directory().getFormats();
    UpgradeProgress.Builder progress = UpgradeProgress.newBuilder();
    if (FormatsInUse.isRising(inUse) && inUse.hasEdition()) {
      if (new FenceWatch(inUse.getEdition(), ledger, survey, channels)
          .follow(progress::setFence)
          .isPresent()) {
        consensus.write(FormatSteps.writing(inUse));
      }
      return progress.build();
    }
    var nodes = survey.take(ledger.view().directory(), SURVEY_PATIENCE).join();
    var census = new FormatCensus(ledger, nodes, Set.copyOf(request.getWithoutList()));
    if (census.newest().equals(inUse.getWrittenMap())) {
      return progress.setDone(true).build();
    }
    String heldBack =
        census.formats().stream()
            .filter(format -> format.getHeldBackByCount() > 0)
            .map(
                format ->
                    "%s %d is held back by %s"
                        .formatted(
                            format.getName(),
                            format.getNewest(),
                            String.join(", ", format.getHeldBackByList())))
            .collect(Collectors.joining("; "));
    if (!heldBack.isEmpty()) {
      throw Status.FAILED_PRECONDITION
          .withDescription("nothing is changed: " + heldBack)
          .asRuntimeException();
    }
    consensus.write(FormatSteps.requiring(census.newest()));
    return progress.build();
  }
}
