package dev.pmesh.simulation.fence;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Memory;
import dev.pmesh.control.ledger.Suspension;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.lease.Warden;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Node;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A warden's work with its disk, as a control node does it beside the lease thread. */
final class Testimony {
  private final Mesh mesh;
  private final Node node;
  private final Warden warden;
  private Witnesses.@Nullable Disk disk;
  private long saved;

  Testimony(Mesh mesh, Node node, Warden warden) {
    this.mesh = mesh;
    this.node = node;
    this.warden = warden;
  }

  void start() {
    warden.awaitDisk(() -> node.after(mesh.world.between(0, mesh.term / 10), this::save));
    node.every(mesh.term / 3, this::work);
  }

  private void work() {
    Directory known = warden.directory();
    if (known.getRevision() == 0) {
      return;
    }
    if (disk == null) {
      disk = mesh.witnesses.of(node.address(), warden.holder().lineage());
      warden.remember(disk.position);
    }
    save();
    Directory whole = Memory.recall(known, disk.memory);
    disk.memory = Memory.of(whole);
    mesh.witnesses.had(known.getRevoked());
    if (!whole.getRevoked().equals(known.getRevoked())) {
      node.mark(Mark.REVOCATION_RECALLED);
    }
    if (!whole.equals(known)) {
      submit(Ledger.command().setRecalled(disk.memory));
    } else if (known.getCellsCount() == 0) {
      submit(Ledger.command().setCell(Witnesses.CELL));
    }
    if (known.getAwaitedWardensList().contains(node.address())) {
      node.mark(Mark.WARDEN_AWAITED);
      Duration term = Duration.ofNanos(mesh.term);
      submit(
          Suspension.showing(node.address(), disk.position, known.getStretches(), term)
              .setMillis(node.millis()));
    }
  }

  private void save() {
    Position held = warden.holder().position();
    if (disk != null && held.getEdition() > saved) {
      if (held.getEdition() > disk.position.getEdition()
          && Histories.accountsFor(warden.directory().getStretches(), disk.position)) {
        disk.position = held;
      }
      saved = held.getEdition();
      warden.saved(saved);
    }
  }

  private void submit(Command.Builder command) {
    RootProcess root = mesh.leader();
    mesh.network.<Outcome>call(
        node, root, reply -> root.submit(command.build(), reply), outcome -> {});
  }
}
