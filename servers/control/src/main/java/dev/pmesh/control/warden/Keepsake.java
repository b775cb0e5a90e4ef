package dev.pmesh.control.warden;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in which a warden keeps a part of the roots' state. The warden also runs without it. */
final class Keepsake {
  private static final Logger LOG = LoggerFactory.getLogger(Keepsake.class);

  private final Path file;
  private @Nullable RootState unwritten;

  /** Each control plane has a file of its own. */
  Keepsake(Path dir, String name, long lineage) {
    this(dir.resolve(name + "-" + Long.toHexString(lineage)));
  }

  private Keepsake(Path file) {
    this.file = file;
  }

  /** The same file of each other control plane. */
  List<Keepsake> ofOthers() {
    String own = file.getFileName().toString();
    String pattern = own.substring(0, own.lastIndexOf('-')) + "-\\p{XDigit}+";
    String[] names = file.resolveSibling(".").toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .filter(name -> name.matches(pattern) && !name.equals(own))
        .map(name -> new Keepsake(file.resolveSibling(name)))
        .toList();
  }

  RootState read() {
    try {
      if (Files.exists(file)) {
        return StateFile.read(file);
      }
    } catch (IOException e) {
      LOG.warn("Ignoring {}, which cannot be read: {}", file, e.toString());
    }
    return RootState.getDefaultInstance();
  }

  /** If the disk does not take it, {@link #catchUp} tries again. */
  void write(RootState.Builder part) {
    boolean wasFailing = unwritten != null;
    unwritten = part.setFormat(Ledger.FORMAT).build();
    try {
      StateFile.write(file, unwritten);
      unwritten = null;
    } catch (IOException e) {
      if (!wasFailing) {
        LOG.warn("Cannot write {} for now: {}", file, e.toString());
      }
    }
  }

  void catchUp() {
    if (unwritten != null) {
      write(unwritten.toBuilder());
    }
  }
}
