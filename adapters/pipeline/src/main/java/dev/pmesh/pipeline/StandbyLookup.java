package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.guard.PipedRun;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.sql.Sql;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A guard's lookup as a standby gets it. Nothing is worked out unless the primary is late.
 *
 * @param described the text that the primary got, which has the same columns
 */
record StandbyLookup(PipedRun run, Text described, Text.Cache texts) implements Hedging.Repeat {
  @Override
  public Request asking(Request original, long horizon) {
    Sql sql = run.onStandby();
    Schema schema = run.current().schema();
    List<@Nullable Object> values = new ArrayList<>();
    for (int number : sql.parameters()) {
      values.add(number > 0 ? run.value(number) : Long.toString(horizon));
    }
    Text text = texts.of(sql.text().replace(schema.stamp(), schema.standbyStamp()));
    return original.asking(text.typedLike(described, values), Values.toDriver(values));
  }

  @Override
  public boolean found(RowSet<Row> rows) {
    return rows.iterator().next().getString(run.width()) != null;
  }
}
