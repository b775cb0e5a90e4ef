package dev.pmesh.tidewell.fault;

import dev.pmesh.tidewell.plan.Spot;
import dev.pmesh.tidewell.workload.Event.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What one fault does to one process.
 *
 * @param backup where the backup for a restore is kept
 * @param shortfall hears of any part of the fault that could not be injected
 */
record Strike(
    Fault fault, Node node, Rig rig, Replicas replicas, Path backup, Consumer<String> shortfall) {

  /** Whether a fault takes all of a shard's copies back to a base backup. */
  static boolean restoresShard(Fault fault) {
    return fault.role() == Fault.Role.STORE && fault.op() == Fault.Op.RESTORE && !fault.fromDump();
  }

  void backUp() throws IOException {
    if (fault.fromDump()) {
      replicas.dump(node, backup);
    } else if (restoresShard(fault)) {
      replicas.backUp(node, backup);
    } else if (!isLoneDatabase()) {
      node.backUp(backup);
    }
  }

  Undo inject() throws IOException {
    Spot spot = node.spot();
    return switch (fault.op()) {
      case KILL -> {
        node.kill();
        yield node::revive;
      }
      case PAUSE -> {
        node.pause();
        yield node::resume;
      }
      case STARVE -> Starving.start(node, fault.by());
      case ROLLING_RESTART -> {
        node.stop();
        node.revive();
        node.awaitListening();
        yield Undo.NOTHING;
      }
      case WIPE, RESTORE -> fault.fromDump() ? loadDump() : replaceDisk();
      case POWER_LOSS -> {
        node.kill();
        asFarAsPossible(() -> rig.disks.losePower(node.dir()));
        yield node::revive;
      }
      case DISK_FULL -> {
        Undo empty = rig.disks.fill(node.dir());
        yield () -> {
          empty.run();
          node.reviveIfDied();
        };
      }
      case PARTITION -> rig.network.partition(spot, fault.awayFromAll());
      case SLOW_NET ->
          rig.network.slow(
              spot, fault.role() == Fault.Role.REGION, fault.delayMillis(), fault.loss());
      case SLOW_DISK -> rig.shim.slowSyncs(spot.name(), fault.fsyncMillis());
      case CLOCK_STEP -> rig.shim.stepClock(spot.name(), fault.by());
      // The instance does it, from the plan.
      case REWIND -> Undo.NOTHING;
    };
  }

  /** Kills it and empties its folder. */
  Undo wipe() throws IOException {
    node.kill();
    node.wipe();
    return node::revive;
  }

  private Undo loadDump() {
    replicas.loadDump(node, backup);
    return Undo.NOTHING;
  }

  private Undo replaceDisk() throws IOException {
    if (isLoneDatabase()) {
      throw new CannotInject("a database's disk is replaced only if it has standbys");
    }
    if (fault.op() == Fault.Op.WIPE) {
      return wipe();
    }
    node.kill();
    return () -> {
      if (restoresShard(fault)) {
        replicas.restore(node, backup);
      } else {
        node.restore(backup);
      }
      node.revive();
    };
  }

  private void asFarAsPossible(Runnable part) {
    try {
      part.run();
    } catch (CannotInject e) {
      shortfall.accept(String.valueOf(e.getMessage()));
    }
  }

  private boolean isLoneDatabase() {
    return node.spot().kind() == Spot.Kind.DATABASES && !replicas.hasCopies(node.spot());
  }
}
