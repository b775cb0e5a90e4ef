package dev.pmesh.jdbc.internal.store;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A server as it is now. The first five parts are as in {@link Mark}. Three copies with keepers
 * count as one server, whose run lasts through their failovers.
 *
 * @param alias what older marks call the server
 * @param copiedMillis when its data folder was made, or 0 if the schema's owner cannot see that
 * @param hasToken whether it has the mark's token
 * @param unbroken whether it has never had to recover since that token
 * @param raised whether a guard has ever raised a high-water label in it
 */
record Place(
    String objects,
    String server,
    String run,
    String standby,
    long standbyMillis,
    String alias,
    String name,
    long startMillis,
    long copiedMillis,
    boolean hasToken,
    boolean unbroken,
    boolean raised) {
  /** Begins the name of three copies, which goes on with their origin and their last crash. */
  private static final String KEPT = "three copies/";

  /** What can be told about the commits that were acknowledged under a mark. */
  enum Commits {
    COMPLETE,
    /** It looks like a crash, and so would a snapshot of the volume that was put back. */
    IN_DOUBT,
    MAY_BE_LOST
  }

  static Place read(Access access, @Nullable Mark last) throws SQLException {
    return access
        .list(
            // Formats 1 and 2 have no alias, and are looked at before their migration too.
            "SELECT *, coalesce(to_jsonb(p) ->> 'alias', server) AS known_as FROM pmesh.place(?, ?::uuid) p",
            row ->
                new Place(
                    row.getString("objects"),
                    row.getString("server"),
                    row.getString("server") + "@" + row.getString("started"),
                    row.getString("standby"),
                    row.getLong("standby_clock"),
                    row.getString("known_as"),
                    row.getString("name"),
                    row.getLong("started"),
                    row.getLong("copied"),
                    row.getBoolean("has_token"),
                    row.getBoolean("unbroken"),
                    row.getBoolean("raised")),
            last == null ? 0L : last.token().id(),
            last == null ? null : last.token().value())
        .get(0);
  }

  /** Whether keepers choose the primary of that server or run. */
  static boolean isKept(String server) {
    return server.startsWith(KEPT);
  }

  boolean isCalled(String marked) {
    return marked.equals(server) || (!isKept(server) && marked.equals(alias));
  }

  /** Whether it is the marked run, with the marked contents. */
  boolean isStill(Mark mark) {
    return continues(mark) && run.equals(mark.run());
  }

  /** Whether the marked run is this one or was shut down, so that nobody can be reading from it. */
  boolean isAlone(Mark mark) {
    return run.equals(mark.run()) || (continues(mark) && isCalled(mark.server()) && unbroken);
  }

  /** Whether its keepers have the very ports of the marked run's, which must then be gone. */
  boolean hasDisplaced(Mark mark) {
    return isKept(server) && isKept(mark.server()) && standby.equals(mark.standby());
  }

  Commits commitsSince(Mark mark) {
    if (!continues(mark)) {
      return Commits.MAY_BE_LOST;
    }
    if (isCalled(mark.server())) {
      return isAlone(mark) ? Commits.COMPLETE : Commits.IN_DOUBT;
    }
    if (isKept(server)) {
      // Either all copies crashed, or the marked server's own folder has been given keepers.
      boolean sameData =
          sharesOrigin(mark.server()) || mark.server().contains("/" + copiedMillis + "/");
      return sameData ? Commits.IN_DOUBT : Commits.MAY_BE_LOST;
    }
    if (copiedMillis == 0) {
      // A promoted standby, which may have had every commit.
      return Commits.IN_DOUBT;
    }
    StandbyList standbys = StandbyList.parse(mark.standby());
    if (!standbys.admits(name) || copiedMillis >= mark.standbyMillis()) {
      return Commits.MAY_BE_LOST;
    }
    return standbys.requires(name) && startMillis < mark.standbyMillis()
        ? Commits.COMPLETE
        : Commits.IN_DOUBT;
  }

  /** Whether it was restored for certain, however old the mark is. Failovers since do not count. */
  boolean wentBackSince(Mark mark, Access access) throws SQLException {
    String oldest = access.run("SELECT coalesce(min(id), 0) FROM pmesh.tokens").get(0);
    boolean tokenExpired = Long.parseLong(oldest) > mark.token().id();
    return !(hasToken || tokenExpired)
        || !objects.equals(mark.objects())
        || (isKept(server) && isKept(mark.server()) && !sharesOrigin(mark.server()));
  }

  /** Whether it is that server, or the same three copies after a crash. */
  boolean sharesOrigin(String other) {
    return isKept(server)
        ? other.startsWith(server.substring(0, server.lastIndexOf('/') + 1))
        : isCalled(other);
  }

  private boolean continues(Mark mark) {
    return hasToken && objects.equals(mark.objects());
  }
}
