package dev.pmesh.benchmarks.control;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a fleet's traffic asks of the control plane: each enforcer has flows to report, and some
 * transfers are blocked one at a time, so that no two share a batch.
 */
final class Traffic {
  static final int FLOWS = 20;
  private static final int ALLOWED_A_SECOND_EACH = 8;

  private final List<Enforcer> enforcers;
  private final double blocksASecond;
  private final SplittableRandom random = new SplittableRandom();
  private final long start = System.nanoTime();
  private long allowed;
  private long blocked;

  Traffic(List<Enforcer> enforcers, double blocksASecond) {
    this.enforcers = enforcers;
    this.blocksASecond = blocksASecond;
  }

  /** Makes the transfers that are due. */
  void catchUp() {
    double seconds = (System.nanoTime() - start) / 1e9;
    for (; allowed < seconds * ALLOWED_A_SECOND_EACH * enforcers.size(); allowed++) {
      send("table_" + random.nextInt(FLOWS));
    }
    for (; blocked < seconds * blocksASecond; blocked++) {
      send("unlisted");
    }
  }

  private void send(String destination) {
    Gate gate = enforcers.get(random.nextInt(enforcers.size())).gate();
    var unused = gate.tryCheck(Label.PUBLIC, gate.target(destination), "service", "request");
  }
}
