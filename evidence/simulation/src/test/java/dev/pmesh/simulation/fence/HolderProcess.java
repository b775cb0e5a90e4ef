package dev.pmesh.simulation.fence;

import dev.pmesh.protocol.HolderClock;
import dev.pmesh.simulation.world.Node;

/** A process that holds leases, by the real {@link HolderClock} over its host's two clocks. */
abstract class HolderProcess extends Node {
  final Mesh mesh;
  final HolderClock clock = new HolderClock(this::nanos, this::millis);

  HolderProcess(Mesh mesh, String address) {
    super(mesh.network, address);
    this.mesh = mesh;
  }

  /** Begins a graceful stop, and says when the process may exit. */
  abstract void leave(Runnable exit);

  /** A step back and a suspension with no reading between them cancel out, for any clock. */
  @Override
  protected final void stepWallClock(long nanos) {
    var unused = clock.read();
    super.stepWallClock(nanos);
    unused = clock.read();
  }
}
