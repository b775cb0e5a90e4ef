package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.enforcer.Target;
import java.util.List;

/**
 * What the {@link Planner} needs to know of the connection that will run a statement.
 *
 * @param written whether its transaction has written
 * @param relayed whether the query engine runs it for another
 * @param streams whether the caller's fetch size takes effect
 * @param mostKeyBytes the room for the keys that one statement writes, or 0 if that has no limit
 */
public record Mode(
    Commits commits,
    List<Target> readers,
    boolean standby,
    boolean serializable,
    boolean written,
    boolean relayed,
    boolean permittedRowsOnly,
    int fetchSize,
    boolean streams,
    long mostKeyBytes) {
  public static Mode piped(Target service) {
    return new Mode(Commits.PIPE, List.of(service), false, false, false, false, false, 0, false, 0);
  }

  /** Who commits. */
  public enum Commits {
    /** Each statement, on a connection that many zones share. */
    PIPE,
    /** The statement may: in auto-commit mode at READ COMMITTED, with no other reader. */
    STATEMENT,
    GUARD,
    CALLER
  }

  boolean isAlone() {
    return commits == Commits.PIPE || commits == Commits.STATEMENT;
  }
}
