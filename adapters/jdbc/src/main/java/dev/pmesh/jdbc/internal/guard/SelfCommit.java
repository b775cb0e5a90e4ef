package dev.pmesh.jdbc.internal.guard;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Origins;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.guard.plan.Ceiling;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A write that commits by itself, from when it is sent until it has ended. It carries what the
 * guard assumes, and fails with no effect unless that holds: no lock keeps it waiting, its rows'
 * labels are within a {@link Ceiling}, and a deadline has not passed. See journal/one-statement.md.
 */
final class SelfCommit {
  /** A statement that has not reached its last check by then cannot commit. */
  static final Duration LIFE = Duration.ofSeconds(1);

  /** By then, a commit that began in time is over. */
  private static final Duration LINGER = LIFE.plusSeconds(4);

  /** A label above the ceiling, and a lock that is not free. */
  private static final List<String> GIVES_WAY = List.of("PM003", "55P03");

  private final Origins origins;
  private final Database database;
  private final WritePlan plan;
  private final Transfer transfer;
  private final Ceiling ceiling;
  private final ServerClock.Time deadline;
  private volatile boolean over;

  interface Judge {
    void run() throws SQLException;
  }

  private SelfCommit(
      Gate gate, Database database, WritePlan plan, Transfer transfer, Ceiling most) {
    this.origins = Origins.of(gate, plan.footprint());
    this.database = database;
    this.plan = plan;
    this.transfer = transfer;
    this.ceiling = most;
    long spare = Math.max(0, transfer.leftNanos() - LIFE.toNanos());
    this.deadline = database.clock().at(transfer.deadlineNanos() - spare);
  }

  /**
   * Null if the write must run in a transaction. It never waits.
   *
   * @param label one that the high-water label covers. It is checked here, as the write begins
   * @param planned the policy under which it was seen to name no erased member
   */
  static @Nullable SelfCommit begin(
      Gate gate, Database database, WritePlan plan, Label label, Policy planned)
      throws SQLException {
    Policy policy = gate.policy();
    Ceiling ceiling = plan.ceiling(gate.self(), policy);
    Label inFlight = ceiling.inFlight(label);
    Transfer transfer =
        inFlight != null
                && plan.whole().suitsOpenSink(policy, label)
                && planned.choices().hasSameErasures(policy.choices())
            ? new TableChecks(gate, plan.whole().store()).beginUpTo(policy, inFlight)
            : null;
    return transfer == null ? null : new SelfCommit(gate, database, plan, transfer, ceiling);
  }

  static WriteSql.Sent sent(Database database) {
    return database.lastCommit().isWanted() ? WriteSql.Sent.WITNESSED : WriteSql.Sent.ALONE;
  }

  /** The first five of the guard's parameters, from the first two. */
  Object[] own(Object[] first) {
    // Reading the uptime has a cost, and a late write to a carrier breaks no rule.
    double uptime = transfer.destination().carrier() ? Double.POSITIVE_INFINITY : deadline.uptime();
    return new Object[] {first[0], first[1], ceiling.text(), deadline.wall(), uptime};
  }

  /** By the server's clock. */
  double deadline() {
    return deadline.wall();
  }

  /**
   * Call once the rows are committed, with what all were given and the labels that they have. A
   * result that is turned down is withheld.
   */
  void committed(Label label, Collection<String> written, @Nullable String position, Judge result)
      throws SQLException {
    over = true;
    database.lastCommit().note(position);
    try (transfer) {
      // As the commit of a transaction counts them.
      for (String row : transfer.destination().carrier() ? List.<String>of() : written) {
        Label held = plan.held(ceiling.policy(), StoredLabel.parse(row).label());
        origins.countWhole(plan.whole().store(), label);
        if (!held.equals(label)) {
          origins.countWhole(plan.whole().store(), held);
        }
      }
      result.run();
    } catch (FlowException denied) {
      throw new ResultWithheldException(denied);
    } catch (SQLException unclassified) {
      throw new ResultWithheldException(
          new RefusedException(
              RefusedException.Reason.UNTRACEABLE, String.valueOf(unclassified.getMessage())));
    }
  }

  /**
   * Keeps it from holding up a fence while it waits for a lock on its table, which no timeout of
   * its own covers. Past its deadline it can only fail, and is then checked anew.
   */
  void leaveFenceWhile(BooleanSupplier waitsForALock) {
    transfer.onForbidden(
        () -> {
          do {
            Uninterruptibles.sleepUninterruptibly(LIFE);
          } while (!over && !waitsForALock.getAsBoolean());
          if (!over) {
            transfer.close();
          }
        });
  }

  void metNoRow() {
    over = true;
    transfer.close();
  }

  /** Gives whether only an assumption has failed, so that a transaction may well succeed. */
  @CanIgnoreReturnValue
  boolean failed(SQLException error) {
    over = true;
    Deadline.close(List.of(transfer), Deadline.isOutcomeUnknown(error) ? LINGER.toNanos() : 0);
    if (Stop.of(error) == Stop.LATE) {
      database.clock().doubt();
      return true;
    }
    return GIVES_WAY.contains(String.valueOf(error.getSQLState()));
  }
}
