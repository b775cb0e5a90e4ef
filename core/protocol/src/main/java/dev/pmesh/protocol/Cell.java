package dev.pmesh.protocol;

import java.util.List;

/** Three wardens that relay leases and keep a share of the audit. */
public record Cell(String name, List<Member> wardens) {
  public Cell {
    wardens = List.copyOf(wardens);
  }
}
