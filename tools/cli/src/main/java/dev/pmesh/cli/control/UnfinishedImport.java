package dev.pmesh.cli.control;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.wire.Position;
import java.io.IOException;
import java.nio.file.Path;

/** Keeps in the registry when a file's import first began, until one runs to its end. */
final class UnfinishedImport {
  private static final byte[] FINISHED = {};
  private static final byte[] DOUBTED = {1};

  private final RegistryClient registry;
  private final String key;

  /** Has a value while the first attempt's start is unknown. */
  private final String doubtKey;

  private byte[] began = FINISHED;

  UnfinishedImport(RegistryClient registry, Path file) throws IOException {
    this.registry = registry;
    this.key = "imports/" + MoreFiles.asByteSource(file).hash(Hashing.sha256());
    this.doubtKey = key + "/doubt";
  }

  /** Gives the position of the first attempt, which may be this one. */
  Position begin(Position now) throws IOException {
    while (true) {
      byte[] kept = registry.get(key).orElse(null);
      if (kept != null && kept.length > 0) {
        began = kept;
        return Position.parseFrom(kept);
      }
      if (registry.mayBeOutdated(key)) {
        setDoubt(DOUBTED);
      }
      registry.compareAndSet(key, kept, now.toByteArray());
    }
  }

  /**
   * Whether a restore of the roots may have lost an attempt before that. Ask after {@link #begin}.
   */
  boolean mayBeOlder() {
    return registry.get(doubtKey).filter(value -> value.length > 0).isPresent();
  }

  void end() {
    registry.compareAndSet(key, began, FINISHED);
    if (mayBeOlder()) {
      setDoubt(FINISHED);
    }
  }

  private void setDoubt(byte[] value) {
    registry.compareAndSet(doubtKey, registry.get(doubtKey).orElse(null), value);
  }
}
