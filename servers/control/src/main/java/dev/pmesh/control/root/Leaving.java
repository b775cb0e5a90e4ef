package dev.pmesh.control.root;

import dev.pmesh.control.raft.RootDisk;
import dev.pmesh.protocol.internal.lease.Farewells;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.Farewell;
import dev.pmesh.protocol.wire.ProbeRequest;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last step of an orderly stop. See {@link Farewells}. */
record Leaving(RootDisk disk, Channels channels) {
  private static final Logger LOG = LoggerFactory.getLogger(Leaving.class);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Tells the first member that answers, and no second one even if that call fails. */
  void bidFarewell(Incarnation ended, List<RootReport> others) throws IOException {
    RootReport last = ended.report();
    Seat heir =
        others.stream()
            .filter(other -> Farewells.mayInherit(other, last))
            .map(RootReport::getSeat)
            .filter(this::answers)
            .findFirst()
            .orElse(null);
    if (heir == null) {
      return;
    }
    Optional<Farewell> farewell =
        Farewells.write(last, ended.ending(), heir, disk.recover().position(), disk.pledgedEpoch());
    try {
      if (farewell.isPresent()) {
        var unused = call(heir).leave(farewell.get());
        LOG.info("Root {} knows where this root's log ends", heir.getName());
      }
    } catch (StatusRuntimeException e) {
      LOG.warn("This root may need both others to rejoin: {}", e.getMessage());
    }
  }

  private boolean answers(Seat root) {
    try {
      return call(root).probe(ProbeRequest.getDefaultInstance()).getSeat().equals(root);
    } catch (StatusRuntimeException e) {
      return false;
    }
  }

  private ConsensusGrpc.ConsensusBlockingStub call(Seat root) {
    return ConsensusGrpc.newBlockingStub(channels.to(root.getAddress()))
        .withDeadlineAfter(PATIENCE);
  }
}
