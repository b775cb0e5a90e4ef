package dev.pmesh.jdbc.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the control plane keeps about a database's primary.
 *
 * @param objects ids that change when a dump is restored
 * @param server its data folder and timeline
 * @param run the server and the time at which it started
 * @param standby the {@link StandbyList} of those that had to confirm each commit. For three
 *     copies, where their keepers listen.
 * @param standbyMillis that standby's own clock when it was last seen following, or 0
 * @param claim the run that is about to take over, or empty
 * @param former the servers and runs that were replaced, newest first, and the time of the last
 *     vouch for a control plane that may have forgotten some
 */
record Mark(
    Token token,
    String objects,
    String server,
    String run,
    String standby,
    long standbyMillis,
    String claim,
    List<String> former) {
  private static final String VERSION = "1";
  private static final int FIXED_LINES = 9;
  private static final int MAX_FORMER_RUNS = 16;

  /** Two marks have to fit in one request. */
  private static final int MAX_FORMER_SERVERS = 500;

  private static final String VOUCHED = "vouched at ";
  private static final String VOUCHING = "vouching ";

  /** A random value that was committed to the database. */
  record Token(long id, String value) {}

  static Mark of(Token token, Place place, List<String> former) {
    return new Mark(
        token,
        place.objects(),
        place.server(),
        place.run(),
        place.standby(),
        place.standbyMillis(),
        "",
        former);
  }

  /**
   * Comes before a database's first mark, and means the same as none. Unlike none, no loss of the
   * control plane brings it back unnoticed.
   */
  static Mark blank(Place place) {
    return of(new Token(0, UUID.randomUUID().toString()), place, List.of());
  }

  boolean isBlank() {
    return token.id == 0;
  }

  /** Keeps the database closed until one vouch ends. No backup from before that vouch has it. */
  Mark withVouchBegun() {
    List<String> noted =
        Stream.concat(
                Stream.of(VOUCHING + UUID.randomUUID()),
                former.stream().filter(entry -> !entry.startsWith(VOUCHING)))
            .toList();
    return new Mark(token, objects, server, run, standby, standbyMillis, claim, noted);
  }

  boolean awaitsVouch() {
    return former.stream().anyMatch(entry -> entry.startsWith(VOUCHING));
  }

  Mark claimedBy(Place place) {
    return new Mark(token, objects, server, run, standby, standbyMillis, place.run(), former);
  }

  /** Whether that run is the primary, and no other is about to be. */
  boolean isHeldBy(String someRun) {
    return run.equals(someRun) && claim.isEmpty() && !isBlank() && !awaitsVouch();
  }

  /** Whether that server or run is known to have been the primary before this one. */
  boolean hasReplaced(Place place) {
    boolean earlierRun =
        place.isCalled(server)
            && !place.hasToken()
            && place.startMillis() < Long.parseLong(run.substring(run.lastIndexOf('@') + 1));
    return earlierRun || former.stream().anyMatch(place::isCalled) || former.contains(place.run());
  }

  /**
   * Whether that server may be a former primary that the control plane has forgotten. A standby of
   * this one has the token, and a restored copy has been given a newer time.
   */
  boolean mayHaveReplaced(Place place) {
    return !place.hasToken()
        && !place.sharesOrigin(server)
        && former.stream()
            .filter(entry -> entry.startsWith(VOUCHED))
            .anyMatch(
                entry -> place.copiedMillis() < Long.parseLong(entry.substring(VOUCHED.length())));
  }

  /** The list of former primaries once another has taken over. Restarts push out no server. */
  List<String> formerAfter(Place place) {
    if (place.run().equals(run)) {
      return former;
    }
    // Copies of one volume differ only in when they started.
    String replaced = place.isCalled(server) ? run : server;
    List<String> all = Stream.concat(Stream.of(replaced), former.stream()).toList();
    Predicate<String> isRun = Pattern.compile(".*@\\d+").asMatchPredicate();
    return Stream.concat(
            all.stream().filter(isRun.negate()).limit(MAX_FORMER_SERVERS),
            all.stream().filter(isRun).limit(MAX_FORMER_RUNS))
        .toList();
  }

  /** The list of former primaries once an operator has vouched, at that time by its clock. */
  static List<String> formerAfterVouch(Mark last, Place place, long millis) {
    List<String> known = last.formerAfter(place);
    return Stream.concat(
            Stream.of(VOUCHED + millis),
            known.stream()
                .filter(entry -> !entry.startsWith(VOUCHED) && !entry.startsWith(VOUCHING)))
        .toList();
  }

  byte[] encode() {
    Stream<Object> fixed =
        Stream.of(
            VERSION, token.id, token.value, objects, server, run, standby, standbyMillis, claim);
    return Stream.concat(fixed, former.stream())
        .map(String::valueOf)
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  static Mark decode(byte[] bytes) throws SQLException {
    List<String> lines = Splitter.on('\n').splitToList(new String(bytes, UTF_8));
    if (!lines.get(0).equals(VERSION) || lines.size() < FIXED_LINES) {
      throw new SQLException("the restore token has an unknown format", "55000");
    }
    return new Mark(
        new Token(Long.parseLong(lines.get(1)), lines.get(2)),
        lines.get(3),
        lines.get(4),
        lines.get(5),
        lines.get(6),
        Long.parseLong(lines.get(7)),
        lines.get(8),
        lines.subList(FIXED_LINES, lines.size()));
  }
}
