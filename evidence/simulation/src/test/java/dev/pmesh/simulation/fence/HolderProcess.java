package dev.pmesh.simulation.fence;

import dev.pmesh.protocol.HolderClock;
import dev.pmesh.simulation.world.Node;

/** A process that holds leases, by the real {@link HolderClock} over its host's clocks. */
abstract class HolderProcess extends Node {
  final Mesh mesh;
  final HolderClock clock = new HolderClock(this::nanos, this::bootNanos, this::millis);

  HolderProcess(Mesh mesh, String address) {
    super(mesh.network, address);
    this.mesh = mesh;
  }

  /** Begins a graceful stop, and says when the process may exit. */
  abstract void leave(Runnable exit);
}
