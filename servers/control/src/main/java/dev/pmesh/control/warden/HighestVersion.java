package dev.pmesh.control.warden;

import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.RootState;
import java.nio.file.Path;

/**
 * The newest version that a warden has had, on its disk. It is a witness against roots that went
 * back while the warden was down.
 */
final class HighestVersion {
  private final Keepsake file;
  private long version;

  /** The last restore that was known then. A later one has dealt with any loss of that version. */
  private long restored;

  HighestVersion(Path dir, long lineage, Directory first) {
    file = new Keepsake(dir, "version", lineage);
    RootState kept = file.read();
    if (kept.getHistoryCount() > 0 && kept.getDirectory().getRestored() >= first.getRestored()) {
      version = kept.getHistory(0).getInfo().getVersion();
      restored = kept.getDirectory().getRestored();
    }
  }

  long version() {
    return version;
  }

  long restored() {
    return restored;
  }

  void note(long held, Directory directory) {
    if (held > version || (held == version && directory.getRestored() > restored)) {
      version = held;
      restored = Math.max(restored, directory.getRestored());
      RootState.Builder state = RootState.newBuilder();
      state.addHistoryBuilder().getInfoBuilder().setVersion(version);
      state.getDirectoryBuilder().setRestored(restored);
      file.write(state);
    }
  }
}
