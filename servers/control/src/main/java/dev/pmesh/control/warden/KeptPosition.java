package dev.pmesh.control.warden;

import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Stretches;
import java.nio.file.Path;
import java.util.List;

/**
 * A warden's position, on its disk. It is a witness against roots that went back while the warden
 * was down.
 */
final class KeptPosition {
  private final Keepsake file;
  private final long lineage;
  private Position position;
  private boolean hasServed;
  private List<Keepsake> others = List.of();

  KeptPosition(Path dir, long lineage) {
    this.lineage = lineage;
    file = new Keepsake(dir, "version", lineage);
    position = read(file);
  }

  Position position() {
    return position;
  }

  /** One that the roots do not account for stays, as the proof of their loss. */
  void note(Position held, Stretches history) {
    if (!hasServed) {
      hasServed = true;
      others = file.ofOthers();
      others.forEach(this::outdate);
    }
    if (held.getEdition() > position.getEdition() && Histories.accountsFor(history, position)) {
      position = held;
      write(file, held);
    }
  }

  /** Writes what the disk has refused so far. */
  void catchUp() {
    file.catchUp();
    others.forEach(Keepsake::catchUp);
  }

  /** Another control plane lacks all that this one acknowledges, and must suspend if it returns. */
  private void outdate(Keepsake anothers) {
    Position theirs = read(anothers);
    if (theirs.getStretch() != lineage) {
      write(anothers, Histories.at(lineage, theirs.getEdition() + 1));
    }
  }

  private static Position read(Keepsake file) {
    RootState kept = file.read();
    return Histories.at(kept.getDirectory().getStretches().getCurrent(), Seeds.version(kept));
  }

  private static void write(Keepsake file, Position position) {
    RootState.Builder state = RootState.newBuilder();
    state.addHistoryBuilder().getInfoBuilder().setVersion(position.getEdition());
    state.getDirectoryBuilder().getStretchesBuilder().setCurrent(position.getStretch());
    file.write(state);
  }
}
