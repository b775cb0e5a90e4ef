package dev.pmesh.simulation.fence;

import dev.pmesh.protocol.internal.lease.Warden;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Post;
import java.util.function.Supplier;

/** Hosts the real {@link Warden}. */
final class WardenProcess extends HolderProcess {
  private final Warden warden =
      new Warden(
          world.random().nextLong(),
          clock::read,
          this::nanos,
          (filing, answer) -> mesh.reserving.file(this, filing, answer));

  WardenProcess(Mesh mesh, String address) {
    super(mesh, address);
  }

  @Override
  protected void start() {
    if (!mesh.large) {
      warden.signWith(PeerLinks.NOTARY);
    }
    if (mesh.witnessed) {
      new Testimony(mesh, this, warden).start();
    }
    for (Post<RootProcess> root : mesh.roots) {
      Supplier<Line.End> dial = () -> new Line.End(root.node(), root.node().grantor());
      new Line(network, this, warden.holder(), dial).start(mesh.term / 4);
    }
    every(mesh.term / 10, warden::tick);
  }

  Line.End end() {
    return new Line.End(this, warden);
  }

  @Override
  void leave(Runnable exit) {
    warden.leave();
    every(
        mesh.term / 10,
        () -> {
          if (warden.hasLeft()) {
            mark(Mark.WARDEN_LEFT);
            exit.run();
          }
        });
  }
}
