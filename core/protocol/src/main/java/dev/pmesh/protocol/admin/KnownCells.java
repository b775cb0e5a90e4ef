package dev.pmesh.protocol.admin;

import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.Directory;
import java.util.List;
import java.util.Map;

/**
 * The cells that hold audit records.
 *
 * @param confirmed false if a new cell may be missing, as no majority of the roots answered or they
 *     may have lost commits
 * @param unheard the services, by incarnation, that began before the audit had heard of them
 */
public record KnownCells(List<Cell> cells, boolean confirmed, Map<Long, String> unheard) {
  /** Copies its parts. */
  public KnownCells {
    cells = List.copyOf(cells);
    unheard = Map.copyOf(unheard);
  }

  /** With no word of enforcers. */
  public KnownCells(List<Cell> cells, boolean confirmed) {
    this(cells, confirmed, Map.of());
  }

  /** By a directory that a majority of the roots has given. */
  public static KnownCells of(Directory given) {
    return new KnownCells(
        Directories.auditCells(given), !given.getProvisional(), given.getUnheardMap());
  }
}
