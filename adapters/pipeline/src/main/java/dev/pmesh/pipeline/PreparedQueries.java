package dev.pmesh.pipeline;

import io.vertx.core.Future;
import io.vertx.sqlclient.PreparedStatement;
import io.vertx.sqlclient.SqlConnection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The queries that one connection has prepared, of which the least recently used are closed. The
 * driver's own cache would send nothing else while it waits for the server to prepare one.
 */
final class PreparedQueries {
  static final int MOST = 1024;

  private final SqlConnection connection;
  private final Map<String, Future<PreparedStatement>> known = new LinkedHashMap<>(16, 0.75f, true);

  PreparedQueries(SqlConnection connection) {
    this.connection = connection;
  }

  Future<PreparedStatement> of(String text) {
    Future<PreparedStatement> prepared = known.get(text);
    if (prepared == null) {
      if (known.size() >= MOST) {
        forget(known.keySet().iterator().next());
      }
      prepared = connection.prepare(text);
      known.put(text, prepared);
    }
    return prepared;
  }

  /** It is closed after the runs that have asked for it. */
  void forget(String text) {
    Future<PreparedStatement> gone = known.remove(text);
    if (gone != null) {
      var unused = gone.compose(PreparedStatement::close);
    }
  }
}
