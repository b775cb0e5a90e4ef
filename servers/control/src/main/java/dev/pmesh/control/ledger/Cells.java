package dev.pmesh.control.ledger;

import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Endpoint;
import dev.pmesh.protocol.wire.Showing;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Changes to the directory's list of cells. */
final class Cells {
  private Cells() {}

  /** Adds a cell or updates its wardens. A retired cell stays retired, however often it starts. */
  static Directory register(Directory directory, CellEntry cell) {
    return register(directory, cell, false);
  }

  /** The same for wardens that were the cell before, and whose succession may have been lost. */
  static Directory reinstate(Directory directory, CellEntry cell, boolean suspended) {
    int index = indexOf(directory, cell.getName());
    boolean excused =
        index >= 0 && isAmong(directory.getCells(index), directory.getAbsentWardensList());
    return register(directory, cell, suspended || excused);
  }

  private static Directory register(Directory directory, CellEntry cell, boolean anyWardens) {
    int index = indexOf(directory, cell.getName());
    if (index < 0) {
      return directory.toBuilder().addCells(cell).build();
    }
    CellEntry.Builder known = directory.getCells(index).toBuilder();
    if (!anyWardens
        && !known.getWardensList().isEmpty()
        && Collections.disjoint(names(known.getWardensList()), names(cell.getWardensList()))) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "%s has the wardens %s, which hold its audit; give new wardens a --cell of their own"
                  .formatted(cell.getName(), names(known.getWardensList())))
          .asRuntimeException();
    }
    List<String> former = names(known.getWardensList());
    Directory next =
        directory.toBuilder()
            .setCells(index, known.clearWardens().addAllWardens(cell.getWardensList()))
            .build();
    List<String> added =
        names(cell.getWardensList()).stream().filter(name -> !former.contains(name)).toList();
    UnaryOperator<List<String>> withSuccessors =
        silent ->
            Collections.disjoint(former, silent)
                ? silent
                : stillShort(next, warden -> silent.contains(warden) || added.contains(warden));
    return next.toBuilder()
        .clearAwaitedWardens()
        .addAllAwaitedWardens(withSuccessors.apply(directory.getAwaitedWardensList()))
        .clearAbsentWardens()
        .addAllAbsentWardens(withSuccessors.apply(directory.getAbsentWardensList()))
        .build();
  }

  /**
   * Adds the cells and the steps of retirement that the directory lacks. Neither is ever undone, so
   * what is missing was lost in a restore.
   */
  static Directory recall(Directory directory, List<CellEntry> remembered) {
    Directory.Builder whole = directory.toBuilder();
    for (CellEntry cell : remembered) {
      int index = indexOf(directory, cell.getName());
      if (index < 0) {
        whole.addCells(cell).addUnreadCells(cell.getName());
      } else if (cell.getStateValue() > directory.getCells(index).getStateValue()) {
        whole.getCellsBuilder(index).setState(cell.getState()).setHeir(cell.getHeir());
      }
    }
    return whole.build();
  }

  /** Takes a cell further towards retirement. It never goes back. */
  static Directory retire(Directory directory, CellEntry step) {
    CellEntry cell = find(directory, step.getName());
    CellEntry heir = find(directory, step.getHeir());
    if (cell.getState() != CellEntry.State.ACTIVE) {
      require(cell.getHeir().equals(heir.getName()), "its records go to " + cell.getHeir(), cell);
    } else {
      boolean fit = heir.getState() == CellEntry.State.ACTIVE && !heir.equals(cell);
      require(fit, "its records must go to another cell that is active", cell);
      require(
          directory.getCellsList().stream()
              .noneMatch(
                  c ->
                      c.getHeir().equals(cell.getName())
                          && c.getState() != CellEntry.State.RETIRED),
          "it is still taking over another cell's records",
          cell);
    }
    if (step.getStateValue() <= cell.getStateValue()) {
      return directory;
    }
    CellEntry.Builder next =
        cell.toBuilder().setHeir(heir.getName()).setStateValue(step.getStateValue());
    return directory.toBuilder().setCells(indexOf(directory, cell.getName()), next).build();
  }

  /**
   * The wardens to wait for after a start from disks. A founder's own disk has been heard with its
   * log, so a cell that lives on the roots is not waited for.
   */
  static List<String> toAwait(Directory directory, List<String> founders) {
    return stillShort(
        directory,
        warden -> !founders.contains(warden) && !directory.getAbsentWardensList().contains(warden));
  }

  /**
   * Counts a warden's showing. An excused one that is behind has its cell read for what is there,
   * and stays excused.
   */
  static Directory shown(Directory directory, Showing showing) {
    String name = showing.getWarden();
    if (!directory.getAbsentWardensList().contains(name)) {
      return heard(directory, name);
    }
    List<String> own =
        directory.getCellsList().stream()
            .filter(cell -> isAmong(cell, List.of(name)))
            .map(CellEntry::getName)
            .toList();
    if (!Collections.disjoint(own, directory.getUnreadCellsList())) {
      // The reading that is under way may have passed it over.
      throw Status.ABORTED.withDescription("its cell is being read").asRuntimeException();
    }
    return showing.getBehind()
        ? directory.toBuilder().addAllUnreadCells(own).build()
        : heard(directory, name);
  }

  /** Counts a warden whose position the roots account for. */
  static Directory heard(Directory directory, String name) {
    List<String> absent = stillShort(directory, without(directory.getAbsentWardensList(), name));
    Directory.Builder next =
        directory.toBuilder()
            .clearAwaitedWardens()
            .addAllAwaitedWardens(
                stillShort(directory, without(directory.getAwaitedWardensList(), name)))
            .clearAbsentWardens()
            .addAllAbsentWardens(absent);
    for (CellEntry cell : directory.getCellsList()) {
      // It may have members' choices and counts that the resume could not read.
      if (isAmong(cell, directory.getAbsentWardensList()) && !isAmong(cell, absent)) {
        next.addUnreadCells(cell.getName());
      }
    }
    return next.build();
  }

  /**
   * Waits no more for these wardens, now or at a later start, until most of their cell has called.
   */
  static void excuse(Directory.Builder directory, List<String> wardens) {
    List<String> more =
        wardens.stream().filter(name -> !directory.getAbsentWardensList().contains(name)).toList();
    directory.addAllAbsentWardens(more).clearAwaitedWardens();
  }

  private static boolean isAmong(CellEntry cell, List<String> wardens) {
    return !Collections.disjoint(names(cell.getWardensList()), wardens);
  }

  private static Predicate<String> without(List<String> wardens, String name) {
    return warden -> !warden.equals(name) && wardens.contains(warden);
  }

  /** The silent wardens of each cell in which no majority has been heard. */
  private static List<String> stillShort(Directory directory, Predicate<String> isSilent) {
    List<String> awaited = new ArrayList<>();
    for (CellEntry cell : directory.getCellsList()) {
      List<String> silent = names(cell.getWardensList()).stream().filter(isSilent).toList();
      int size = cell.getWardensCount();
      if (cell.getState() != CellEntry.State.RETIRED
          && size - silent.size() < Rosters.majority(size)) {
        awaited.addAll(silent);
      }
    }
    return awaited;
  }

  private static List<String> names(List<Endpoint> wardens) {
    return wardens.stream().map(Endpoint::getName).toList();
  }

  private static void require(boolean condition, String why, CellEntry cell) {
    if (!condition) {
      throw Status.FAILED_PRECONDITION
          .withDescription("cannot retire " + cell.getName() + " so: " + why)
          .asRuntimeException();
    }
  }

  private static CellEntry find(Directory directory, String name) {
    int index = indexOf(directory, name);
    if (index < 0) {
      throw Status.NOT_FOUND.withDescription("there is no cell " + name).asRuntimeException();
    }
    return directory.getCells(index);
  }

  private static int indexOf(Directory directory, String name) {
    List<String> names = directory.getCellsList().stream().map(CellEntry::getName).toList();
    return names.indexOf(name);
  }
}
