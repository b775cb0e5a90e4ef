package dev.pmesh.simulation.fence;

import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Revocations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The disks of one cell's wardens, which outlive the roots' losses. */
final class Witnesses {
  static final List<String> NAMES = List.of("warden1", "warden2", "warden3");
  static final CellEntry CELL = cell();

  /** What a warden keeps for one control plane. */
  static final class Disk {
    Position position = Position.getDefaultInstance();
    Directory memory = Directory.getDefaultInstance();
  }

  private final Map<String, Map<Long, Disk>> disks = new TreeMap<>();
  private Revocations revoked = Revocations.getDefaultInstance();

  Disk of(String warden, long lineage) {
    return disks
        .computeIfAbsent(warden, name -> new HashMap<>())
        .computeIfAbsent(lineage, first -> new Disk());
  }

  /** Whether most of them would show that roots with no later edition have gone back. */
  boolean areAheadOf(long lineage, long edition) {
    return NAMES.stream().filter(name -> of(name, lineage).position.getEdition() > edition).count()
        > NAMES.size() / 2;
  }

  /** Notes what a warden has had when it wrote its disk. */
  void had(Revocations some) {
    revoked = RevocationLists.union(revoked, some);
  }

  Revocations revoked() {
    return revoked;
  }

  private static CellEntry cell() {
    CellEntry.Builder cell = CellEntry.newBuilder().setName("cell");
    NAMES.forEach(name -> cell.addWardensBuilder().setName(name));
    return cell.build();
  }
}
