package dev.pmesh.stores.keeper;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;

/** Which primary wrote which stretch of a log, oldest first. */
record History(List<Era> eras) {
  static final History NONE = new History(List.of());
  private static final int KEPT = 64;

  /**
   * One primary's stretch.
   *
   * @param start the end of the last record before its own
   * @param received how much of the earlier log it had, which may end in half a record
   */
  record Era(long term, long start, long received) {
    long fork() {
      return Math.max(start, received);
    }
  }

  /** The term of the record that ends at a position, or 0 if that is too long ago. */
  long termAt(long position) {
    return eras.stream().filter(era -> era.start < position).mapToLong(Era::term).max().orElse(0);
  }

  boolean has(long term) {
    return eras.stream().anyMatch(era -> era.term == term);
  }

  /** How much of the earlier log the last primary had. */
  long lastFork() {
    return eras.get(eras.size() - 1).fork();
  }

  /** Each term and its fork, by which a guard tells whether its last commit is still there. */
  String forGuards() {
    return eras.stream().map(era -> era.term + "@" + era.fork()).collect(joining(" "));
  }

  boolean isInLastEra(long position) {
    return !eras.isEmpty() && eras.get(eras.size() - 1).start < position;
  }

  /** Whether this log begins with all of another. */
  boolean contains(Holding other) {
    for (int i = 0; i < eras.size(); i++) {
      if (eras.get(i).term == other.logTerm()) {
        return i == eras.size() - 1 || other.position() <= eras.get(i + 1).received;
      }
    }
    return false;
  }

  /** Eras of which the new primary has no record are left out. */
  History then(Era next) {
    List<Era> all = new ArrayList<>(eras.stream().filter(era -> era.start < next.start).toList());
    all.add(next);
    return new History(List.copyOf(all.subList(Math.max(0, all.size() - KEPT), all.size())));
  }
}
