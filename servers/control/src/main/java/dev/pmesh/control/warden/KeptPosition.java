package dev.pmesh.control.warden;

import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Stretches;
import java.nio.file.Path;

/**
 * A warden's position, on its disk. It is a witness against roots that went back while the warden
 * was down.
 */
final class KeptPosition {
  private final Keepsake file;
  private Position position = Position.getDefaultInstance();

  KeptPosition(Path dir, long lineage) {
    file = new Keepsake(dir, "version", lineage);
    RootState kept = file.read();
    if (kept.getHistoryCount() > 0) {
      position = Histories.at(kept.getDirectory().getStretches().getCurrent(), Seeds.version(kept));
    }
  }

  Position position() {
    return position;
  }

  /** One that the roots do not account for stays, as the proof of their loss. */
  void note(Position held, Stretches history) {
    if (held.getEdition() > position.getEdition() && Histories.accountsFor(history, position)) {
      position = held;
      RootState.Builder state = RootState.newBuilder();
      state.addHistoryBuilder().getInfoBuilder().setVersion(held.getEdition());
      state.getDirectoryBuilder().getStretchesBuilder().setCurrent(held.getStretch());
      file.write(state);
    }
  }
}
