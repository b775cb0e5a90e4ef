package dev.pmesh.query.wire;

import com.google.common.base.Splitter;
import dev.pmesh.jdbc.internal.guard.RelayedRows.Members;
import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Whose own data each row of one portion of a result is. As the status {@link Labels#MEMBERS}, it
 * is the number of earlier rows, and then a comma and a sealed label for each row. A {@code !}
 * marks a row that cannot be left out. The last label stands for any further rows too.
 */
public final class MembersOfRows {
  private static final int MOST = 1 << 14;
  private static final String NEEDED = "!";

  private final long first;
  private final List<Members> rows = new ArrayList<>();

  public MembersOfRows(long first) {
    this.first = first;
  }

  public static MembersOfRows decode(String status) {
    List<String> parts = Splitter.on(',').splitToList(status);
    var all = new MembersOfRows(Long.parseLong(parts.get(0)));
    for (String part : parts.subList(1, parts.size())) {
      boolean needed = part.startsWith(NEEDED);
      Label label = Labels.decode(needed ? part.substring(NEEDED.length()) : part);
      all.add(new Members(Objects.requireNonNull(label), !needed));
    }
    return all;
  }

  public void add(Members row) {
    if (rows.size() < MOST) {
      rows.add(row);
    } else {
      rows.set(MOST - 1, new Members(rows.get(MOST - 1).label().join(row.label()), false));
    }
  }

  /** By a row's position in the whole result, from 0. */
  public Members of(long row) {
    return rows.get((int) Math.min(row - first, MOST - 1));
  }

  /** Empty if the rows name nobody. */
  public String encode() {
    StringBuilder status = new StringBuilder(rows.isEmpty() ? "" : String.valueOf(first));
    for (Members row : rows) {
      status.append(',').append(row.omissible() ? "" : NEEDED).append(Labels.encode(row.label()));
    }
    return status.toString();
  }
}
