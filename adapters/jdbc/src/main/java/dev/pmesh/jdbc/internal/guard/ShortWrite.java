package dev.pmesh.jdbc.internal.guard;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a {@link ShortPlan}. It is in flight until it is told how the statement ended. */
final class ShortWrite {
  /** A statement that has not reached its last check by then cannot commit. */
  static final Duration LIFE = Duration.ofSeconds(1);

  /** By then, a commit that began in time is over. */
  private static final Duration LINGER = LIFE.plusSeconds(4);

  /** A label above the ceiling, and a lock that is not free. */
  private static final List<String> GIVES_WAY = List.of("PM003", "55P03");

  private final Readers readers;
  private final Database database;
  private final WritePlan plan;
  private final Policy policy;
  private final Label label;
  private final Transfer transfer;

  private final Object[] own;
  private volatile boolean over;

  private ShortWrite(
      Readers readers,
      Database database,
      WritePlan plan,
      Label label,
      Transfer transfer,
      Ceiling ceiling) {
    this.policy = ceiling.policy();
    this.readers = readers;
    this.database = database;
    this.plan = plan;
    this.label = label;
    this.transfer = transfer;

    long spare = Math.max(0, transfer.leftNanos() - LIFE.toNanos());
    ServerClock.Time deadline = database.clock().at(transfer.deadlineNanos() - spare);
    // Reading the uptime has a cost, and a late write to a carrier breaks no rule.
    double uptime = transfer.destination().carrier() ? Double.POSITIVE_INFINITY : deadline.uptime();
    this.own = new Object[] {StoredLabel.text(label), ceiling.text(), deadline.wall(), uptime};
  }

  /**
   * Null if the write must run in a transaction. It never waits.
   *
   * @param label one that the high-water label covers. It is checked here, as the write begins
   * @param earlier the policy under which it was seen to name no erased member, if any
   */
  static @Nullable ShortWrite begin(
      Readers readers, Database database, WritePlan plan, Label label, @Nullable Policy earlier)
      throws SQLException {
    Gate gate = readers.gate();
    Policy policy = gate.policy();
    Ceiling ceiling = plan.shortPlan().ceiling(gate, policy);
    Label inFlight = ceiling.inFlight(label);
    if (inFlight == null
        || !plan.whole().suitsOpenSink(policy, label)
        || (earlier != null && !earlier.choices().hasSameErasures(policy.choices()))) {
      return null;
    }
    Transfer transfer = gate.tryBeginUpTo(policy, inFlight, plan.whole().store());
    return transfer == null
        ? null
        : new ShortWrite(readers, database, plan, label, transfer, ceiling);
  }

  /** The guard's parameters. */
  Object[] own() {
    return own;
  }

  double deadline() {
    return (Double) own[2];
  }

  /** Call with the guard's columns once the rows are committed. It delivers the result. */
  @CanIgnoreReturnValue
  Clearance committed(String written, @Nullable String position) throws SQLException {
    over = true;
    database.lastCommit().note(position);

    RowLabels labels = new RowLabels(plan.footprint());
    Clearance clearance = new Clearance(readers, plan.footprint(), labels);
    try (transfer) {
      for (String text : written.split(";", -1)) {
        StoredLabel row = StoredLabel.parse(text);
        if (!transfer.destination().carrier()) {
          count(plan.held(policy, row.label()));
        }
        if (!plan.isBlind()) {
          labels.add(plan.target(), row);
        }
      }
      return plan.isBlind() ? clearance : clearance.deliver();
    } catch (FlowException denied) {
      throw new ResultWithheldException(denied);
    } catch (SQLException unclassified) {
      throw new ResultWithheldException(
          new RefusedException(
              RefusedException.Reason.UNTRACEABLE, String.valueOf(unclassified.getMessage())));
    }
  }

  /** As the commit of a transaction does. */
  private void count(Label held) {
    Origins origins = plan.footprint().origins(readers.gate());
    origins.countWhole(plan.whole().store(), label);
    if (!held.equals(label)) {
      origins.countWhole(plan.whole().store(), held);
    }
  }

  /** Counts what {@link Writes} does as it checks a writer's label. */
  void countSent(Label sent) {
    plan.footprint().origins(readers.gate()).countSent(plan.whole().store(), sent);
    plan.countOwnRows(readers.gate(), label);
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
      database.clock().forget();
      return true;
    }
    return GIVES_WAY.contains(String.valueOf(error.getSQLState()));
  }
}
