package dev.pmesh.query;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.RelayedRows.Members;
import dev.pmesh.jdbc.internal.guard.RowsRead;
import dev.pmesh.policy.Verdict;
import dev.pmesh.query.wire.MembersOfRows;
import java.lang.reflect.InvocationTargetException;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the rows that a client has fetched, but for those whose members have withdrawn since.
 */
final class ScreenedRows {
  private final Zone zone;
  private final String origin;
  private final ResultSet rows;
  private final RowsRead read;
  private @Nullable MembersOfRows portion;
  private String status = "";

  /** The result as the application gets it. */
  private ResultSet shown;

  ScreenedRows(Zone zone, String origin, ResultSet rows) {
    this.zone = zone;
    this.origin = origin;
    this.rows = rows;
    this.shown = rows;
    this.read = new RowsRead(origin);
  }

  /** Takes in the engine's last word on members. The driver's own queries name none. */
  void follow(@Nullable String latest) {
    if (latest != null && !latest.isEmpty() && !latest.equals(status)) {
      shown = portion == null ? watched() : shown;
      portion = MembersOfRows.decode(latest);
      status = latest;
    }
  }

  private ResultSet watched() {
    return Reflection.newProxy(
        ResultSet.class,
        (proxy, method, arguments) -> {
          read.read(zone.gate().zone());
          try {
            return method.invoke(rows, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  /** Offers the current row, which has this position from 0. */
  void offer(long position, QueryClient.RowHandler handler) throws SQLException {
    if (portion != null) {
      Members members = portion.of(position);
      Gate gate = zone.gate();
      var self = gate.self().under(gate.policy());
      if (self.check(members.label()) != Verdict.ALLOW) {
        if (members.omissible() && !self.observes()) {
          return;
        }
        gate.check(members.label(), gate.self(), origin, zone.id());
      }
      read.land(zone, members.label());
    }
    handler.handle(shown);
  }

  void end() {
    read.count(zone);
  }
}
