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

  private final RegistryClient registry;
  private final String key;
  private byte[] began = FINISHED;

  UnfinishedImport(RegistryClient registry, Path file) throws IOException {
    this.registry = registry;
    this.key = "imports/" + MoreFiles.asByteSource(file).hash(Hashing.sha256());
  }

  /** Gives the position of the first attempt, which may be this one. */
  Position begin(Position now) throws IOException {
    while (true) {
      byte[] kept = registry.get(key).orElse(null);
      if (kept != null && kept.length > 0) {
        began = kept;
        return Position.parseFrom(kept);
      }
      registry.compareAndSet(key, kept, now.toByteArray());
    }
  }

  void end() {
    registry.compareAndSet(key, began, FINISHED);
  }
}
