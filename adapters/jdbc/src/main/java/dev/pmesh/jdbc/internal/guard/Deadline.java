package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.HolderClock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a commit in flight, and bounds it by the lease, if it writes to tables with purposes. */
public final class Deadline {
  private Deadline() {}

  interface Committer {
    /** Commits, unless one of the server's clocks has reached the deadline, if there is one. */
    void run(ServerClock.@Nullable Time deadline) throws SQLException;
  }

  /**
   * Checks the written labels once more, and commits.
   *
   * @param sent the labels that this service brought
   * @param held those that the rows have with them
   */
  static void within(
      Session session,
      Set<Map.Entry<Target, Label>> sent,
      Set<Map.Entry<Target, Label>> held,
      Committer commit)
      throws SQLException {
    if (!sent.isEmpty()) {
      session.database().noteWrite();
    }
    Gate gate = session.readers().gate();
    List<Transfer> transfers = new ArrayList<>(1);
    boolean unknown = false;
    try {
      ServerClock.Time deadline = null;
      for (Map.Entry<Target, Label> table : Sets.union(sent, held)) {
        // A late write to a carrier breaks no rule, since each read of it is checked.
        if (!table.getKey().under(gate.policy()).carrier()) {
          Transfer transfer = begin(gate, table.getKey(), table.getValue(), sent.contains(table));
          transfers.add(transfer);
          deadline = session.serverClock().at(transfer.deadlineNanos()).orEarlier(deadline);
        }
      }
      commit.run(deadline);
    } catch (SQLException e) {
      unknown = isOutcomeUnknown(e);
      throw e;
    } finally {
      close(transfers, unknown ? Long.MAX_VALUE : 0);
    }
  }

  /** A commit whose outcome is unknown stays in flight until its deadline, or for so long. */
  static void close(List<Transfer> transfers, long mostNanos) {
    long lingerNanos =
        mostNanos == 0
            ? 0
            : Math.min(
                mostNanos,
                transfers.stream()
                    .mapToLong(t -> t.deadlineNanos() - HolderClock.nanos())
                    .max()
                    .orElse(0));
    if (lingerNanos > 0) {
      CompletableFuture.delayedExecutor(lingerNanos, TimeUnit.NANOSECONDS)
          .execute(() -> transfers.forEach(Transfer::close));
    } else {
      transfers.forEach(Transfer::close);
    }
  }

  private static Transfer begin(Gate gate, Target table, Label label, boolean sent) {
    String zone = Zone.find().map(Zone::id).orElse("");
    Transfer transfer =
        sent ? gate.tryBeginAgain(label, table, zone) : gate.tryBeginAt(label, table, zone);
    Denial.requireNone(transfer.denial());
    return transfer;
  }

  /** Whether a commit that ends in this error may have taken effect. */
  public static boolean isOutcomeUnknown(SQLException e) {
    String state = String.valueOf(e.getSQLState());
    return state.startsWith("08")
        || state.startsWith("57P")
        || state.equals(Queries.OUTCOME_UNKNOWN);
  }
}
