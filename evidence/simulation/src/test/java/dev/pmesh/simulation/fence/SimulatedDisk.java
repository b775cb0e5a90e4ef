package dev.pmesh.simulation.fence;

import dev.pmesh.control.raft.RootDisk.Remains;
import dev.pmesh.protocol.wire.RootState;
import org.jspecify.annotations.Nullable;

/** Stands in for a root's folder: the present incarnation's log, and the best of those before. */
final class SimulatedDisk {
  private Remains earlier = Remains.NONE;
  private @Nullable LogEntry log;
  long pledgedEpoch;

  Remains recover() {
    earlier = log == null ? earlier : earlier.orNewer(log.remains());
    log = null;
    return earlier;
  }

  void write(LogEntry end) {
    log = end;
  }

  /** The state at the end of the present log, if there is one. */
  @Nullable RootState state() {
    return log == null ? null : log.state();
  }

  void keepOnlyLog() {
    earlier = Remains.NONE;
  }

  SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.earlier = earlier;
    copy.log = log;
    copy.pledgedEpoch = pledgedEpoch;
    return copy;
  }
}
