package dev.pmesh.control.warden;

import dev.pmesh.audit.AuditNode;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.AuditStatus;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Directory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A warden's part in retiring a cell. In that cell it stops confirming records. In the heir it
 * treats the retiring wardens as peers, so that ordinary repair copies what they have.
 */
public final class AuditHandover {
  private final Cell cell;
  private final Supplier<Directory> directory;
  private final Path marker;
  private List<String> offered = List.of();
  private volatile boolean sealed;
  private volatile List<String> inheriting = List.of();

  public AuditHandover(Cell cell, Supplier<Directory> directory, Path dir) {
    this.cell = cell;
    this.directory = directory;
    this.marker = dir.resolve("sealed");
    this.sealed = Files.exists(marker);
  }

  /** The retiring wardens to copy from. The audit asks several times a second. */
  public List<Member> retiring() {
    List<Member> wardens = new ArrayList<>();
    List<String> cells = new ArrayList<>();
    for (CellEntry entry : directory.get().getCellsList()) {
      if (entry.getHeir().equals(cell.name()) && entry.getState() != CellEntry.State.RETIRED) {
        wardens.addAll(Directories.cell(entry).wardens());
        cells.add(entry.getName());
      } else if (entry.getName().equals(cell.name())
          && entry.getStateValue() >= CellEntry.State.SEALED_VALUE) {
        seal();
      }
    }
    // One call late: only by then has the audit taken the new peers into its figures.
    inheriting = offered;
    offered = List.copyOf(cells);
    return wardens;
  }

  public AuditStatus status(AuditNode audit) {
    AuditStatus.Builder status =
        AuditStatus.newBuilder().setSealed(sealed).addAllInheriting(inheriting);
    if (!audit.hasInherited()) {
      status.clearInheriting();
    }
    AuditNode.Stats stats = audit.stats();
    return status
        .setWritable(stats.writable() && !isSealedForAnother())
        .putAllRefusals(stats.refusals())
        .setCaughtUp(stats.caughtUp())
        .setRepairLagMillis(stats.repairLag().toMillis())
        .build();
  }

  /** Whether the folder is a retired cell's, while this cell is expected to take records. */
  private boolean isSealedForAnother() {
    return sealed
        && directory.get().getCellsList().stream()
            .anyMatch(
                entry ->
                    entry.getName().equals(cell.name())
                        && entry.getStateValue() < CellEntry.State.SEALED_VALUE);
  }

  /** Whether this cell confirms no more records. */
  public boolean isSealed() {
    return sealed;
  }

  /** On disk, so that a restart cannot reopen it before the directory has arrived. */
  private void seal() {
    if (!sealed) {
      try {
        Files.writeString(marker, "", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      sealed = true;
    }
  }
}
