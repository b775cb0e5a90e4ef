package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.store.Table;
import java.lang.reflect.Method;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A result's metadata, which comes from its statement's text, and can be handed to another zone as
 * the rows can. A pivot's headings are values.
 */
final class Headings extends Facade {
  private final ResultSetMetaData columns;
  private final Runnable onAnyRead;
  private final Consumer<String> onHeading;

  private Headings(ResultSetMetaData columns, Runnable onAnyRead, Consumer<String> onHeading) {
    this.columns = columns;
    this.onAnyRead = onAnyRead;
    this.onHeading = onHeading;
  }

  /** The same metadata, which has the reader's zone raised before each answer. */
  static @Nullable ResultSetMetaData of(
      @Nullable ResultSetMetaData columns, Runnable onAnyRead, Consumer<String> onHeading) {
    return columns == null
        ? null
        : new Headings(columns, onAnyRead, onHeading).as(RelayedColumns.class);
  }

  /** Whether a text gives a heading that is the name of no column, and of no function it calls. */
  static boolean isMadeUp(String heading, Plan plan, String text) {
    for (Table table : plan.footprint().relations()) {
      if (table.relation().columnNames().contains(heading)) {
        return false;
      }
    }
    String name = Pattern.quote(heading.toLowerCase(Locale.ROOT));
    return !heading.equals("?column?")
        && !Pattern.compile("\\b" + name + "\\(").matcher(text.toLowerCase(Locale.ROOT)).find();
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    onAnyRead.run();
    Object answer = forward(columns, method, arguments);
    if (method.getName().equals("getColumnLabel") || method.getName().equals("getColumnName")) {
      onHeading.accept(String.valueOf(answer));
    }
    return answer;
  }
}
