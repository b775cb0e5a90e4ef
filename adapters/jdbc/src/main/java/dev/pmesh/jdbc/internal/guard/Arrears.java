package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.jdbc.internal.guard.Decision.Debt;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Database;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The labels that a transaction still owes its rows when its connection is gone. A thread tries to
 * write them until that succeeds or the guard is closed.
 */
final class Arrears {
  private static final Logger log = LoggerFactory.getLogger(Arrears.class);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  /** Connection, transaction state, rollback, resources, locks, shutdown, and the guard's stops. */
  private static final List<String> PASSING =
      List.of("08", "25", "28", "40", "53", "55", "57", "58", "PM");

  private final Session session;
  private final List<Debt> debts;
  private final Thread thread = new Thread(this::run, "pmesh-sql-arrears");
  private boolean rowsAreLost;
  private volatile boolean paid;

  private Arrears(Session session, List<Debt> debts) {
    this.session = session;
    this.debts = debts;
  }

  /** Call once the session's connection is closed. */
  @CanIgnoreReturnValue
  static Arrears start(Session session, List<Debt> debts) {
    Arrears arrears = new Arrears(session, debts);
    arrears.thread.setDaemon(true);
    arrears.thread.start();
    return arrears;
  }

  /** Waits for as long as one of the guard's statements may take. Gives whether they are paid. */
  boolean await() throws SQLException {
    Access access = session.access();
    Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(access.timeoutSeconds()));
    return paid;
  }

  private void run() {
    Database database = session.database();
    try {
      Duration pause = FIRST_PAUSE;
      while (!database.isClosed() && !tryToPay(database)) {
        Uninterruptibles.sleepUninterruptibly(pause);
        pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE);
      }
    } finally {
      if (database.isClosed()) {
        // The last try may have opened the spare connection again.
        database.close();
      }
      if (!paid) {
        log.error(
            "Rows of {} may lack the label under which their transaction ended",
            debts.stream().map(debt -> debt.table().table().name()).distinct().toList());
      }
    }
  }

  private boolean tryToPay(Database database) {
    Relabelling relabelling = new Relabelling(session, debts);
    try {
      // Another server may have taken over.
      database.refresh(database.schema());
      if (rowsAreLost) {
        relabelling.ontoTables();
      } else {
        relabelling.pledge();
        relabelling.ontoRows();
      }
      paid = true;
    } catch (SQLException e) {
      rowsAreLost |= PASSING.stream().noneMatch(String.valueOf(e.getSQLState())::startsWith);
      log.debug("Could not label a transaction's rows: SQLSTATE {}", e.getSQLState());
    } catch (FlowException e) {
      log.debug("Could not label a transaction's rows", e);
    }
    return paid;
  }
}
