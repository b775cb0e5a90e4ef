package dev.pmesh.jdbc.worlds;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * All that a client got from one call.
 *
 * @param lines the rows or counts, which may be incomplete if there is an error
 * @param secret whether its zone then held the secret
 */
record Answer(
    Kind kind,
    List<String> lines,
    List<String> warnings,
    String state,
    String error,
    boolean secret) {
  private static final Set<String> REFUSALS = Set.of("42000", "54001", "55000");

  /**
   * A schema's stamp and fingerprints, a table's id and a portal's name, which differ between any
   * two databases.
   */
  private static final Pattern PARTICULAR =
      Pattern.compile(
          "pmesh\\.(at|unchanged|compare)\\([^)]*\\)|pmesh\\.\\w+\\(\\d+|'\\d+'::regclass|portal \\S+|\\s+Position: \\d+"
              + "|g\\.tbl = \\d+|pmesh\\.tables WHERE id = \\d+");

  enum Kind {
    ANSWERED,
    FAILED,
    BLOCKED,
    REFUSED,
    /** A wait that timed out, or the guard's request to run again. Neither has a label. */
    INTERRUPTED,
    CRASHED
  }

  /** Runs a call without the guard. */
  static Answer plain(Call call, Connection connection) {
    return of(call, connection, () -> {}, () -> false);
  }

  static Answer of(
      Call call, Connection connection, Call.Interlude afterFirstRow, BooleanSupplier secret) {
    List<String> lines = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    Kind kind = Kind.ANSWERED;
    String state = "";
    String error = "";
    try {
      call.run(connection, new Call.Transcript(lines, warnings, afterFirstRow));
    } catch (BlockedException e) {
      kind = Kind.BLOCKED;
      error = text(e);
    } catch (SQLException e) {
      state = String.valueOf(e.getSQLState());
      error = text(e);
      kind = kindOf(state, error);
    } catch (RuntimeException e) {
      // An error whose label cannot be had or delivered is withheld, which shows what a block
      // would.
      boolean withheld =
          e instanceof RefusedException refused
              && (refused.reason() == RefusedException.Reason.CONTENDED
                  || e.getMessage().contains("label is not to be had"));
      kind = withheld ? Kind.BLOCKED : Kind.CRASHED;
      error = Throwables.getStackTraceAsString(e);
    }
    return new Answer(kind, lines, warnings, state, error, secret.getAsBoolean());
  }

  private static Kind kindOf(String state, String error) {
    if (state.equals("57014")
        || error.contains("due to lock timeout")
        || (state.equals("40001") && !error.contains("could not serialize"))) {
      return Kind.INTERRUPTED;
    }
    // The guard leaves it to the server to turn down an operator that is not built in.
    boolean refused =
        error.contains("ERROR:") ? error.contains("does not exist: ###") : REFUSALS.contains(state);
    return refused ? Kind.REFUSED : Kind.FAILED;
  }

  /** Every message that a client can reach. */
  private static String text(Throwable thrown) {
    Iterable<Throwable> all =
        thrown instanceof SQLException e ? e : Throwables.getCausalChain(thrown);
    List<String> messages = new ArrayList<>();
    all.forEach(each -> messages.add(each.getMessage()));
    return PARTICULAR.matcher(String.join(" / ", messages)).replaceAll("");
  }

  boolean is(Kind other) {
    return kind == other;
  }

  /** Whether it counts as what a reader without the secret has learnt. */
  boolean isOpen() {
    return !secret && !is(Kind.BLOCKED) && !is(Kind.INTERRUPTED);
  }

  boolean isConflict() {
    return state.startsWith("40") || state.equals("55P03");
  }

  /** Whether it is an error that an expression raises for some values. */
  boolean isAboutValues() {
    return is(Kind.FAILED) && state.matches("2[12]...|54000|0A000|42P22");
  }

  boolean holdsCanary() {
    return Ascii.toLowerCase(lines + error + warnings).contains(Schema.CANARY);
  }

  /** Rows that came before an error are unsorted, and so may be any. */
  boolean sameAs(Answer other) {
    return kind == other.kind
        && warnings.equals(other.warnings)
        && (is(Kind.ANSWERED) ? lines.equals(other.lines) : error.equals(other.error));
  }

  @Override
  public String toString() {
    return kind
        + (secret ? " with the secret " : " ")
        + Ascii.truncate(lines.toString().replace('\n', ' '), 500, "...")
        + (warnings.isEmpty() ? "" : " warnings " + warnings)
        + (" " + state + " " + Ascii.truncate(error, 1500, "...")).stripTrailing();
  }
}
