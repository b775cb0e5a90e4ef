package dev.pmesh.query.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.plan.BatchArrays;
import dev.pmesh.query.types.IntervalFields;
import dev.pmesh.query.types.PgType;
import dev.pmesh.query.wire.Replies;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.core.Oid;

/** {@code COPY ... FROM STDIN}, as batches of guarded inserts in the client's transaction. */
record CopyIn(Conversation with, Command command, Copy copy, Zone zone) {
  private static final int BATCH_ROWS = BatchArrays.PORTION;
  private static final int BATCH_CHARS = 1 << 20;

  /** Reads a text as COPY does. A parameter or a cast would see the type's modifier too late. */
  private static final String AS_COLUMN =
      "(SELECT v FROM json_to_record(json_build_object('v', %s)) AS r (v %s))";

  /** Loads rows that have the given columns, and counts them. */
  long load(Connection connection, Columns columns) throws SQLException {
    List<String> names =
        columns.described().stream().map(column -> Sql.quote(column.name())).toList();
    List<String> values = new ArrayList<>();
    List<PgType> types = new ArrayList<>(columns.types());
    for (Replies.Column column : columns.described()) {
      String type = copy.binary ? null : IntervalFields.type(column.oid(), column.modifier());
      if (type != null) {
        types.set(values.size(), PgType.TEXT);
      }
      // The driver drops its connection if a failed row has a bytea that it cannot print.
      String plain = column.oid() == Oid.BYTEA ? "?::text::bytea" : "?";
      values.add(type == null ? plain : asColumn("?", type));
    }
    String atOnce = SelfReferencingLoad.source(connection, columns.described(), copy.binary);
    String sql =
        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE %s"
            .formatted(
                copy.table(),
                String.join(", ", names),
                atOnce != null ? atOnce : "VALUES (" + String.join(", ", values) + ")");
    CopiedRows rows = new CopiedRows(copy, types, with.client.beginCopy(names.size(), copy.binary));
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      return with.ask(
          insert, () -> atOnce != null ? loadAtOnce(rows, insert) : load(rows, values, insert));
    }
  }

  static String asColumn(String text, String type) {
    return AS_COLUMN.formatted(text, type);
  }

  private long loadAtOnce(CopiedRows rows, PreparedStatement insert) throws SQLException {
    long count = 0;
    try (SelfReferencingLoad load = new SelfReferencingLoad(with.client.memory())) {
      for (List<Argument> row = rows.next(); row != null; row = rows.next(), count++) {
        while (!load.tryAdd(row)) {
          beforeStoring();
          load.store(insert);
        }
      }
      beforeStoring();
      load.store(insert);
    }
    return count;
  }

  private long load(CopiedRows rows, List<String> values, PreparedStatement insert)
      throws SQLException {
    long count = 0;
    long chars = 0;
    for (List<Argument> row = rows.next(); row != null; row = rows.next()) {
      for (int i = 0; i < row.size(); i++) {
        if (values.get(i).startsWith("?")) {
          row.get(i).bindForColumn(insert, i + 1);
        } else {
          row.get(i).bind(insert, i + 1);
        }
        chars += Strings.nullToEmpty(row.get(i).text()).length();
      }
      insert.addBatch();
      if (++count % BATCH_ROWS == 0 || chars > BATCH_CHARS) {
        store(insert);
        chars = 0;
      }
    }
    store(insert);
    return count;
  }

  /** The client may have read more, on another connection, since the last batch. */
  private void beforeStoring() throws SQLException {
    with.activity.requireNotCancelled();
    with.client.receive(command, zone);
  }

  private void store(PreparedStatement insert) throws SQLException {
    beforeStoring();
    try {
      insert.executeBatch();
    } catch (java.sql.BatchUpdateException e) {
      throw requireNonNullElse(e.getNextException(), e);
    }
  }
}
