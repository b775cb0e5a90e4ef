package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import java.sql.ResultSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the server gave for one statement, whichever driver sent it and in whichever form.
 *
 * @param rows null if there are none for the caller, or the driver keeps them
 * @param count the rows that it changed, or -1 for a query
 * @param inputs the labels of its inputs, as far as they came with it or from a probe after it
 * @param written the distinct labels of the rows that it wrote, if it lists those
 * @param keys as for {@link Decision#wrote}, and empty if it lists none
 * @param missed the entries of one key that wrote no row, and for which no probe has followed
 */
record Answer(
    @Nullable ResultSet rows,
    long count,
    RowLabels inputs,
    Collection<String> written,
    @Nullable String keys,
    List<Entry> missed) {

  /** Of a statement whose inputs' labels are all that there is to know. */
  Answer(@Nullable ResultSet rows, long count, RowLabels inputs) {
    this(rows, count, inputs, List.of(), "", List.of());
  }
}
