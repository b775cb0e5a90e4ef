package dev.pmesh.query.session;

import com.google.common.base.Ascii;
import dev.pmesh.query.wire.Labels;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.schema.SchemaQuery;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's statement, known just well enough to route it. Only the guard judges it.
 *
 * @param sql for the guard
 * @param verb its main keyword in capitals, after any WITH
 * @param label a guarded client's, still encoded
 * @param brief whether its sender will end the transaction once it has the answer
 * @param copy the format of the rows, if it is a COPY
 */
record Command(
    Kind kind,
    String sql,
    String verb,
    int parameters,
    boolean returnsRows,
    @Nullable String label,
    boolean brief,
    @Nullable Copy copy) {
  static final Command EMPTY = new Command(Kind.EMPTY, "", "", 0, false, null, false, null);

  private static final Pattern MAY_LOCK = Pattern.compile("(?i)\\bfor\\b|advisory_");

  /** What drivers send by themselves about a session, and a query that gives the answer. */
  private static final Map<String, String> KNOWN =
      Map.of(
          // A pool resets a session, which holds no lock between its transactions.
          normal("SELECT pg_advisory_unlock_all()"),
          "SELECT '' AS pg_advisory_unlock_all",
          // asyncpg before it looks up a type. It sets the value back unless that was off.
          normal("SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new"),
          "SELECT 'off' AS cur, 'off' AS new");

  private static final int LONGEST_KNOWN = 20;

  enum Kind {
    EMPTY,
    READ,
    /** Whatever is not of another kind, so that it needs the sender's label. */
    WRITE,
    TRANSACTION,
    SETTING,
    DEALLOCATE,
    /** DECLARE or CLOSE. */
    CURSOR,
    FETCH,
    /** See {@link Definition}. */
    DEFINITION
  }

  static List<Command> parse(String text) {
    String label = Labels.attached(text);
    return Script.splitNative(text).stream()
        .map(tokens -> of(tokens, label, Labels.isBrief(text)))
        .toList();
  }

  private static Command of(Tokens tokens, @Nullable String label, boolean brief) {
    String verb = Ascii.toUpperCase(tokens.get(tokens.afterWith()).text());
    if (tokens.is(0, "copy")) {
      Copy copy = Copy.of(tokens);
      Command query = of(Copy.query(tokens), label, brief);
      if (query.kind != Kind.READ || query.copy != null) {
        throw UntraceableException.unsupported("COPY of anything but a query");
      }
      Kind kind = Copy.isFromTheClient(tokens) ? Kind.WRITE : Kind.READ;
      return new Command(kind, query.sql, verb, query.parameters, false, label, brief, copy);
    }
    String answer = tokens.size() < LONGEST_KNOWN ? KNOWN.get(normal(tokens)) : null;
    if (answer != null) {
      return of(Script.splitNative(answer).get(0), label, brief);
    }
    Kind kind =
        switch (verb) {
          case "SELECT", "VALUES", "TABLE", "(", "EXPLAIN" -> Kind.READ;
          case "BEGIN", "START", "COMMIT", "END", "ROLLBACK", "ABORT", "SAVEPOINT", "RELEASE" ->
              Kind.TRANSACTION;
          case "SET" -> tokens.is(1, "transaction") ? Kind.TRANSACTION : Kind.SETTING;
          case "SHOW", "RESET" -> Kind.SETTING;
          case "DEALLOCATE", "DISCARD", "UNLISTEN" -> Kind.DEALLOCATE;
          case "DECLARE", "CLOSE" -> Kind.CURSOR;
          case "FETCH" -> Kind.FETCH;
          default -> Definition.is(tokens) ? Kind.DEFINITION : Kind.WRITE;
        };
    boolean returning = tokens.find(new Span(0, tokens.size()), "returning") < tokens.size();
    return new Command(
        kind,
        tokens.toString(),
        verb,
        tokens.parameterCount(),
        kind == Kind.READ || kind == Kind.FETCH || returning || verb.equals("SHOW"),
        label,
        brief,
        null);
  }

  private static String normal(String sql) {
    return normal(Script.splitNative(sql).get(0));
  }

  private static String normal(Tokens tokens) {
    return IntStream.range(0, tokens.size())
        .mapToObj(at -> tokens.get(at).text())
        .collect(Collectors.joining(" "));
  }

  /** The query of a DECLARE, and any other command itself. */
  Command declared() {
    if (!verb.equals("DECLARE")) {
      return this;
    }
    Command query = of(Cursor.query(tokens()), label, brief);
    if (query.kind != Kind.READ || query.copy != null) {
      throw UntraceableException.unsupported("a cursor for anything but a query");
    }
    return query;
  }

  boolean commits() {
    return verb.equals("COMMIT") || verb.equals("END");
  }

  boolean rollsBackWholly() {
    return (verb.equals("ROLLBACK") || verb.equals("ABORT")) && tokens().size() <= 2;
  }

  /** Whether it is just the word with which {@code QueryClient} ends a transaction. */
  boolean endsTransaction() {
    return (verb.equals("COMMIT") || verb.equals("ROLLBACK")) && tokens().size() == 1;
  }

  /** Whether it may be a query that a driver sends by itself, as to look up a type. */
  boolean mayBeTheDriversOwn() {
    return kind == Kind.READ && label == null && SchemaQuery.of(tokens()).isPresent();
  }

  /** Whether it is a query that takes locks, which others can find taken. */
  boolean mayLock() {
    if (!MAY_LOCK.matcher(sql).find()) {
      return false;
    }
    Tokens tokens = tokens();
    return IntStream.range(0, tokens.size())
        .anyMatch(
            at ->
                tokens.is(at, "for")
                    ? Stream.of("update", "no", "share", "key")
                        .anyMatch(word -> tokens.is(at + 1, word))
                    : tokens.get(at).isName()
                        && tokens.name(at).matches(".*advisory_(xact_)?lock.*")
                        && tokens.is(at + 1, "("));
  }

  /** Whether it can have no row whatever is stored, as when Spark asks for a table's columns. */
  boolean onlyProbes() {
    if (!verb.equals("SELECT") || !sql.endsWith(" 1 = 0")) {
      return false;
    }
    Tokens tokens = tokens();
    Span before = new Span(1, tokens.size() - 4);
    return tokens.text(new Span(0, 3)).matches("(?i)select [*1] from")
        && tokens.is(before.to(), "where")
        && Stream.of("union", "except", "intersect")
            .allMatch(word -> tokens.find(before, word) == before.to());
  }

  /** For the short statements that the engine answers itself. */
  Tokens tokens() {
    return Script.splitNative(sql).get(0);
  }

  /** What {@code CommandComplete} says. */
  String tag(long rows) {
    return switch (verb) {
      case "INSERT" -> "INSERT 0 " + rows;
      case "FETCH", "UPDATE", "MERGE", "DELETE", "COPY" -> verb + " " + rows;
      case "EXPLAIN", "SHOW" -> verb;
      default -> "SELECT " + rows;
    };
  }
}
