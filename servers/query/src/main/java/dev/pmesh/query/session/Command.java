package dev.pmesh.query.session;

import com.google.common.base.Ascii;
import dev.pmesh.query.wire.Labels;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.schema.SchemaQuery;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's statement, known just well enough to route it. Only the guard judges it.
 *
 * @param sql for the guard
 * @param verb its main keyword in capitals, after any WITH
 * @param label a guarded client's, still encoded
 * @param brief whether its sender will end the transaction once it has the answer
 * @param copy how to send the rows, if they were asked for with COPY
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

  enum Kind {
    EMPTY,
    READ,
    /** Whatever is not of another kind, so that it needs the sender's label. */
    WRITE,
    TRANSACTION,
    SETTING,
    DEALLOCATE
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
      return new Command(Kind.READ, query.sql, verb, query.parameters, false, label, brief, copy);
    }
    Kind kind =
        switch (verb) {
          case "SELECT", "VALUES", "TABLE", "(", "EXPLAIN" -> Kind.READ;
          case "BEGIN", "START", "COMMIT", "END", "ROLLBACK", "ABORT", "SAVEPOINT", "RELEASE" ->
              Kind.TRANSACTION;
          case "SET" -> tokens.is(1, "transaction") ? Kind.TRANSACTION : Kind.SETTING;
          case "SHOW", "RESET" -> Kind.SETTING;
          case "DEALLOCATE", "DISCARD" -> Kind.DEALLOCATE;
          default -> Kind.WRITE;
        };
    boolean returning = tokens.find(new Span(0, tokens.size()), "returning") < tokens.size();
    return new Command(
        kind,
        tokens.toString(),
        verb,
        tokens.parameterCount(),
        kind == Kind.READ || returning || verb.equals("SHOW"),
        label,
        brief,
        null);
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

  /** For the short statements that the engine answers itself. */
  Tokens tokens() {
    return Script.splitNative(sql).get(0);
  }

  /** What {@code CommandComplete} says. */
  String tag(long rows) {
    return switch (verb) {
      case "INSERT" -> "INSERT 0 " + rows;
      case "UPDATE", "DELETE", "COPY" -> verb + " " + rows;
      case "EXPLAIN", "SHOW" -> verb;
      default -> "SELECT " + rows;
    };
  }
}
