package dev.pmesh.query.session;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.query.wire.Fates;
import dev.pmesh.query.wire.Labels;
import dev.pmesh.query.wire.Replies;
import dev.pmesh.sql.UntraceableException;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a client what went wrong. An error's text is data, and is checked like a result. */
final class Failures {
  private static final Logger log = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /**
   * Sends the error or queues it.
   *
   * @param zone that of the work which failed, to which the guard has joined the error's label
   */
  static void report(Exception failure, Zone zone, Client client, Replies replies) {
    if (failure instanceof BlockedException blocked) {
      verdict(replies, "42501", blocked, Labels.BLOCKED, blocked.auditId().toString());
    } else if (failure instanceof RefusedException refused) {
      verdict(replies, "53000", refused, Labels.REFUSED, refused.reason().name());
    } else {
      try {
        SQLException error = asSqlError(failure, zone);
        try (Scope scope = zone.bind()) {
          client.deliver(zone, out -> describe(error, out));
        }
      } catch (FlowException denied) {
        if (failure instanceof SQLException error && Fates.mayHaveCommitted(error)) {
          String state = error.getSQLState();
          replies.error("ERROR", state, Fates.text(state), Map.of());
        } else {
          report(denied, zone, client, replies);
        }
      } catch (SQLException gone) {
        log.debug("{} left before an error reached it", client.name());
      }
    }
  }

  private static SQLException asSqlError(Exception failure, Zone zone) {
    if (failure instanceof SQLException error) {
      return error;
    }
    if (failure instanceof UntraceableException refused) {
      try (Scope scope = zone.bind()) {
        return new SQLException(refused.getMessage(), refused.sqlState());
      }
    }
    // Its message might quote a value, and the log is not a destination of the policy.
    log.error(
        "{} in request {} at {}", failure.getClass().getName(), zone.id(), failure.getStackTrace());
    return new SQLException("internal error in request " + zone.id(), "XX000");
  }

  private static void verdict(
      Replies replies, String state, FlowException e, String routine, String detail) {
    replies.error(
        "ERROR", state, String.valueOf(e.getMessage()), Map.of('R', routine, 'D', detail));
  }

  private static void describe(SQLException error, Replies replies) {
    String state = Objects.requireNonNullElse(error.getSQLState(), "XX000");
    String message = String.valueOf(error.getMessage());
    Map<Character, String> more = new LinkedHashMap<>();
    ServerErrorMessage sent = error instanceof PSQLException e ? e.getServerErrorMessage() : null;
    if (error instanceof SQLTransientConnectionException) {
      state = "53300";
      message = "no connection to the warehouse is free; retry later";
    } else if (error instanceof Shape.Changed) {
      more.put('R', Shape.Changed.ROUTINE);
    } else if (sent != null) {
      // Not the position, which is one in the regenerated statement.
      message = String.valueOf(sent.getMessage());
      more.put('D', sent.getDetail());
      more.put('H', sent.getHint());
      more.put('t', sent.getTable());
      more.put('c', sent.getColumn());
      more.put('n', sent.getConstraint());
      more.values().removeIf(Objects::isNull);
    }
    replies.error("ERROR", state, message, more);
  }
}
