package dev.pmesh.pipeline;

import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An unguarded query of some columns by one unique column, as a standby gets it.
 *
 * @param described the text that the primary got, which has the same columns
 */
record PlainLookup(String sql, @Nullable Object key, Text described, Text.Cache texts)
    implements Hedging.Repeat {
  private static final Pattern LOOKUP =
      Pattern.compile(
          "(?i)SELECT (?!.*\\bSELECT\\b)[\\w\", ]+ FROM (?<table>[\\w.]+|\"[\\w.-]+\") WHERE (?<key>\\w+) = \\?");

  /** If the key could have several rows, one that is missing might be one whose delete is early. */
  private static final String IF_OLDER =
      """
      %s AND age(xmin) > age(?::text::xid8::xid) AND EXISTS (
        SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
        WHERE indrelid = '%s'::regclass AND attname = lower('%s')
          AND indisunique AND indisvalid AND indnkeyatts = 1 AND indpred IS NULL
          AND (SELECT relkind = 'p' OR NOT relhassubclass FROM pg_class WHERE oid = indrelid))""";

  /** The standby's form of a statement, or null if it is no such query. */
  static @Nullable String onStandby(String sql) {
    Matcher parts = LOOKUP.matcher(sql);
    return parts.matches()
        ? IF_OLDER.formatted(sql, parts.group("table"), parts.group("key"))
        : null;
  }

  @Override
  public Request asking(Request original, long horizon) {
    List<@Nullable Object> values = Arrays.asList(key, Long.toString(horizon));
    return original.asking(texts.of(sql).typedLike(described, values), Values.toDriver(values));
  }

  @Override
  public boolean found(RowSet<Row> rows) {
    return rows.size() == 1;
  }
}
