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

  /** Whether a fault makes the partner of the database replica that it hits act too. */
  static boolean involvesPartner(Fault fault) {
    return fault.role() == Fault.Role.STORE
        && !fault.fromDump()
        && (fault.op() == Fault.Op.KILL
            || fault.op() == Fault.Op.WIPE
            || fault.op() == Fault.Op.RESTORE);
  }

  void backUp() throws IOException {
    if (fault.fromDump()) {
      replicas.dump(node, backup);
    } else if (involvesPartner(fault)) {
      replicas.backUp(node, backup);
    } else if (!isDatabase()) {
      node.backUp(backup);
    }
  }

  Undo inject() throws IOException {
    Spot spot = node.spot();
    return switch (fault.op()) {
      case KILL -> kill();
      case PAUSE -> {
        node.pause();
        yield node::resume;
      }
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
      case SLOW_NET -> rig.network.slow(spot, fault.delayMillis(), fault.loss());
      case SLOW_DISK -> rig.shim.slowSyncs(spot.name(), fault.fsyncMillis());
      case CLOCK_STEP -> rig.shim.stepClock(spot.name(), fault.by());
      // The instance does it, from the plan.
      case REWIND -> Undo.NOTHING;
    };
  }

  /** What the other replica of a shard does when its partner is hit. */
  Undo standIn() {
    if (fault.op() != Fault.Op.RESTORE) {
      replicas.takeOver(node);
      return Undo.NOTHING;
    }
    node.kill();
    return () -> replicas.rebuild(node);
  }

  private Undo kill() {
    boolean failsOver = involvesPartner(fault) && !replicas.isStandby(node);
    node.kill();
    return failsOver ? () -> replicas.rebuild(node) : node::revive;
  }

  private Undo loadDump() {
    replicas.loadDump(node, backup);
    return Undo.NOTHING;
  }

  private Undo replaceDisk() throws IOException {
    if (isDatabase() && !involvesPartner(fault)) {
      throw new CannotInject("a database's disk is replaced only by a fault with the role 'store'");
    }
    node.kill();
    if (fault.op() == Fault.Op.WIPE) {
      node.wipe();
      return isDatabase() ? () -> replicas.rebuild(node) : node::revive;
    }
    return () -> {
      if (isDatabase()) {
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

  private boolean isDatabase() {
    return node.spot().kind() == Spot.Kind.DATABASES;
  }
}
