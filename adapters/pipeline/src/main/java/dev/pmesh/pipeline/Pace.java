package dev.pmesh.pipeline;

import com.google.common.primitives.Ints;
import java.util.concurrent.ThreadLocalRandom;

/** How one of a table's writers leaves room for the others. See journal/hot-shards.md. */
record Pace(long periodMillis, int writers) {
  /** The guard runs so many as one statement. */
  private static final int MOST_ROWS = 4000;

  private static final int LEAST_ROWS = 64;

  /** With more locked at once, each statement meets another's busy key and waits for its commit. */
  private static final int ROWS_OF_ALL = 8000;

  /** About what a new primary spends on one writer's connections. */
  private static final int RETURN_MILLIS = 60;

  private static final int LONGEST_REST_MILLIS = 5000;

  int rowsAStatement() {
    return Ints.constrainToRange(ROWS_OF_ALL / writers, LEAST_ROWS, MOST_ROWS);
  }

  /** How long to leave the database to its readers after an outage. */
  long drawRestMillis() {
    long most = Math.min(LONGEST_REST_MILLIS, (writers - 1L) * RETURN_MILLIS);
    return ThreadLocalRandom.current().nextLong(most / 4, most + 1);
  }
}
