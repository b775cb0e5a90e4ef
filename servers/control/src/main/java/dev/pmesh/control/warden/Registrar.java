package dev.pmesh.control.warden;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Memory;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RootState;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Keeps the directory's cells true. It puts the warden's own cell there, and remembers all cells on
 * disk, so that a restore of the roots hides none and revives none. It keeps the ids of the latest
 * resume with them.
 */
final class Registrar {

  private final Cell cell;
  private final Position stopped;
  private final Keepsake file;
  private final Consumer<Command> roots;
  private Directory remembered;
  private boolean onceRegistered;
  private boolean hasHeard;
  private OptionalLong listedIn = OptionalLong.empty();
  private long registeredAfter = -1;

  /**
   * Each control plane has a file of its own.
   *
   * @param stopped the position on the warden's disk as it started
   * @param roots commits a command or throws
   */
  Registrar(
      Cell cell,
      Path dir,
      long lineage,
      Position stopped,
      Revocations revoked,
      Consumer<Command> roots) {
    this.stopped = stopped;
    this.cell = cell;
    this.file = new Keepsake(dir, "cells", lineage);
    this.roots = roots;
    Directory kept = file.read().getDirectory();
    // A revocation also binds a control plane that is founded anew.
    remembered =
        kept.toBuilder().setRevoked(RevocationLists.union(kept.getRevoked(), revoked)).build();
  }

  /** Call it with each new directory, and again if it throws. */
  void reconcile(Directory directory) {
    judgeClaim(directory);
    Directory whole = Memory.recall(directory, remembered);
    if (!Memory.of(whole).equals(remembered)) {
      remember(Memory.of(whole));
    }
    if (!whole.equals(directory)) {
      roots.accept(Ledger.command().setRecalled(remembered).build());
    }
    // Only once, or wardens would undo each other's addresses while their flags are being changed.
    if (registeredAfter != directory.getRestored()) {
      if (!hasOwnCell(whole)) {
        roots.accept(
            Ledger.command()
                .setCell(Directories.entry(cell))
                .setOnceRegistered(onceRegistered)
                .build());
      }
      registeredAfter = directory.getRestored();
    }
  }

  /** Writes what the disk has refused so far. */
  void catchUp() {
    file.catchUp();
  }

  /**
   * Whether these wardens may have taken the cell over in commits that the roots have lost. Those
   * that stopped before such a loss, or saw others take over, would hide their successors' audit.
   */
  private void judgeClaim(Directory directory) {
    OptionalLong stretch = OptionalLong.of(directory.getStretches().getCurrent());
    if (hasOwnCell(directory)) {
      onceRegistered = true;
      listedIn = stretch;
    } else if (!hasHeard) {
      onceRegistered = hasOwnCell(remembered) && !goesOnPastTheStop(directory);
    } else if (listedIn.equals(stretch) && hasOnlyStrangers(directory)) {
      onceRegistered = false;
    }
    hasHeard = true;
  }

  private boolean goesOnPastTheStop(Directory directory) {
    return directory.getStretches().getEndedList().stream()
        .anyMatch(
            end ->
                end.getStretch() == stopped.getStretch()
                    && stopped.getEdition() > 0
                    && end.getEdition() > stopped.getEdition());
  }

  private boolean hasOnlyStrangers(Directory directory) {
    List<String> own = cell.wardens().stream().map(Member::name).toList();
    return directory.getCellsList().stream()
        .flatMap(listed -> listed.getWardensList().stream())
        .noneMatch(warden -> own.contains(warden.getName()));
  }

  private boolean hasOwnCell(Directory directory) {
    return directory.getCellsList().stream().map(Directories::cell).anyMatch(cell::equals);
  }

  private void remember(Directory memory) {
    remembered = memory;
    file.write(RootState.newBuilder().setDirectory(memory));
  }
}
