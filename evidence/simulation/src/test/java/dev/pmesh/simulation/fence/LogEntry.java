package dev.pmesh.simulation.fence;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.raft.RootDisk.Remains;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Seat;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The end of a Raft log. It carries the state after the whole log, as the real ledger computes it,
 * so sending an entry stands for sending all before it.
 *
 * @param publishedBefore for the checker: the newest version anywhere when this was appended
 */
record LogEntry(
    long term,
    long index,
    Voters voters,
    RootState state,
    Ledger.View view,
    Policy inForce,
    long publishedBefore) {

  /** A Raft configuration, set at {@code index}. It is joint while the two lists differ. */
  record Voters(List<Seat> old, List<Seat> current, long index) {
    boolean joint() {
      return !old.equals(current);
    }

    List<Seat> all() {
      return joint() ? Stream.concat(old.stream(), current.stream()).distinct().toList() : current;
    }

    boolean agree(Predicate<Seat> yes) {
      return 2 * old.stream().filter(yes).count() > old.size()
          && 2 * current.stream().filter(yes).count() > current.size();
    }
  }

  static LogEntry seed(RootState state) {
    Ledger ledger = new Ledger(state);
    List<Seat> founders = state.getDirectory().getRoster().getSeatsList();
    return new LogEntry(
        1, 1, new Voters(founders, founders, 1), state, ledger.view(), ledger.inForce(), 0);
  }

  LogEntry then(long term, Voters voters, long published) {
    return new LogEntry(term, index + 1, voters, state, view, inForce, published);
  }

  LogEntry then(long term, Command command, long published) {
    Ledger ledger = new Ledger(state);
    ledger.apply(command);
    return new LogEntry(
        term, index + 1, voters, ledger.save(), ledger.view(), ledger.inForce(), published);
  }

  boolean isNewerThan(@Nullable LogEntry other) {
    return other == null || term > other.term || (term == other.term && index > other.index);
  }

  Remains remains() {
    return Remains.ofLog(state, term, index);
  }
}
