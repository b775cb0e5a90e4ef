package dev.pmesh.jdbc;

import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.postgresql.core.v3.QueryExecutorImpl;

/** Counts what the driver sends for this thread, by the driver's own trace of its messages. */
public final class Traffic implements AutoCloseable {
  private static final Logger DRIVER = Logger.getLogger(QueryExecutorImpl.class.getName());
  private static final ThreadLocal<Traffic> OPEN = new ThreadLocal<>();

  static {
    DRIVER.setFilter(Traffic::count);
    DRIVER.setLevel(Level.FINEST);
  }

  private int roundTrips;
  private int statements;

  public Traffic() {
    OPEN.set(this);
  }

  private static boolean count(LogRecord trace) {
    Traffic open = OPEN.get();
    if (open != null) {
      String message = trace.getMessage();
      open.roundTrips += message.contains("FE=> Sync") ? 1 : 0;
      open.statements += message.contains("<=BE CommandStatus") ? 1 : 0;
    }
    return false;
  }

  public int roundTrips() {
    return roundTrips;
  }

  /** Those that were completed, with BEGIN and COMMIT. */
  public int statements() {
    return statements;
  }

  @Override
  public void close() {
    OPEN.remove();
  }
}
