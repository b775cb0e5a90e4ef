package dev.pmesh.protocol.admin;

import dev.pmesh.protocol.Cell;
import java.util.List;

/**
 * The cells that hold audit records.
 *
 * @param confirmed false if no majority of the roots answered, so that a new cell may be missing
 */
public record KnownCells(List<Cell> cells, boolean confirmed) {
  /** Copies the list. */
  public KnownCells {
    cells = List.copyOf(cells);
  }
}
