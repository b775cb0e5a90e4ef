package dev.pmesh.protocol.internal.link;

import com.google.common.collect.Iterables;
import com.google.protobuf.Empty;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Endpoint;
import dev.pmesh.protocol.wire.LeasesGrpc;
import dev.pmesh.protocol.wire.Roster;
import io.grpc.Channel;
import io.grpc.Deadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Reads the directory of roots and cells that control nodes hand out. */
public final class Directories {
  private Directories() {}

  /** Asks one node. */
  public static Directory discover(Channel node, Deadline deadline) {
    return LeasesGrpc.newBlockingStub(node)
        .withDeadline(deadline)
        .discover(Empty.getDefaultInstance());
  }

  /** The cells that take enforcers and new audit records. */
  public static List<Cell> activeCells(Directory directory) {
    return cells(directory, state -> state == CellEntry.State.ACTIVE);
  }

  /** The cells that hold audit records, which includes those being retired. */
  public static List<Cell> auditCells(Directory directory) {
    return cells(directory, state -> state != CellEntry.State.RETIRED);
  }

  public static List<Member> roots(Directory directory) {
    return members(directory.getRoster());
  }

  /** With no incarnations. */
  public static Roster roster(List<Member> roots) {
    Roster.Builder roster = Roster.newBuilder();
    roots.forEach(root -> roster.addSeatsBuilder().setName(root.name()).setAddress(root.address()));
    return roster.build();
  }

  /** The first, and those of the second whose names they lack. */
  public static List<Member> union(List<Member> first, List<Member> second) {
    Map<String, Member> byName = new LinkedHashMap<>();
    Iterables.concat(first, second).forEach(member -> byName.putIfAbsent(member.name(), member));
    return List.copyOf(byName.values());
  }

  public static List<Member> members(Roster roster) {
    return roster.getSeatsList().stream()
        .map(seat -> new Member(seat.getName(), seat.getAddress()))
        .toList();
  }

  public static List<String> addresses(List<Member> members) {
    return members.stream().map(Member::address).toList();
  }

  public static CellEntry entry(Cell cell) {
    return CellEntry.newBuilder()
        .setName(cell.name())
        .addAllWardens(cell.wardens().stream().map(Directories::endpoint).toList())
        .build();
  }

  public static Endpoint endpoint(Member member) {
    return Endpoint.newBuilder().setName(member.name()).setAddress(member.address()).build();
  }

  public static Cell cell(CellEntry entry) {
    return new Cell(
        entry.getName(),
        entry.getWardensList().stream().map(w -> new Member(w.getName(), w.getAddress())).toList());
  }

  private static List<Cell> cells(Directory directory, Predicate<CellEntry.State> wanted) {
    return directory.getCellsList().stream()
        .filter(entry -> wanted.test(entry.getState()))
        .map(Directories::cell)
        .toList();
  }
}
