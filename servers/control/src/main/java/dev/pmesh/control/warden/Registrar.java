package dev.pmesh.control.warden;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Memory;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the directory's cells true. It puts the warden's own cell there, and remembers all cells on
 * disk, so that a restore of the roots hides none and revives none. It keeps the ids of the latest
 * resume with them.
 */
final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);

  private final Cell cell;
  private final Path file;
  private final Consumer<Command> roots;
  private Directory remembered = Directory.getDefaultInstance();
  private long registeredAfter = -1;

  /** {@code roots} commits a command or throws. Each control plane has a file of its own. */
  Registrar(Cell cell, Path dir, long lineage, Consumer<Command> roots) {
    this.cell = cell;
    this.file = dir.resolve("cells-" + Long.toHexString(lineage));
    this.roots = roots;
    try {
      if (Files.exists(file)) {
        remembered = StateFile.read(file).getDirectory();
      }
    } catch (IOException e) {
      LOG.warn("Ignoring {}, which cannot be read: {}", file, e.toString());
    }
  }

  /** Call it with each new directory, and again if it throws. */
  void reconcile(Directory directory) {
    Directory whole = Memory.recall(directory, remembered);
    if (!Memory.of(whole).equals(remembered)) {
      remember(Memory.of(whole));
    }
    if (!whole.equals(directory)) {
      roots.accept(Ledger.command().setRecalled(remembered).build());
    }
    // Only once, or wardens would undo each other's addresses while their flags are being changed.
    if (registeredAfter != directory.getRestored()) {
      if (whole.getCellsList().stream().map(Directories::cell).noneMatch(cell::equals)) {
        roots.accept(Ledger.command().setCell(Directories.entry(cell)).build());
      }
      registeredAfter = directory.getRestored();
    }
  }

  private void remember(Directory memory) {
    remembered = memory;
    RootState.Builder state = RootState.newBuilder().setFormat(Ledger.FORMAT).setDirectory(memory);
    try {
      StateFile.write(file, state.build());
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }
}
