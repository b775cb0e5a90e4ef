package dev.pmesh.sql;

import dev.pmesh.sql.schema.SchemaQuery;
import dev.pmesh.sql.syntax.Lexer;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.trace.Statements;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Traces PostgreSQL statements against a catalog. Thread-safe if the catalog is; caches nothing.
 */
public final class Analyzer {
  /** Starts that are only SQL's, and those that are only PL/pgSQL's. */
  private static final Pattern ODD_START =
      Pattern.compile("(\\(|table|assert|get|null|perform|raise|return)( |$)");

  private final Catalog catalog;
  private final Predicate<String> pure;

  public Analyzer(Catalog catalog) {
    this(catalog, function -> false);
  }

  /** Also accepts the functions that {@code pure} does, by their {@link Relation#displayName}. */
  public Analyzer(Catalog catalog, Predicate<String> pure) {
    this.catalog = catalog;
    this.pure = pure;
  }

  /**
   * Analyses one statement, whose parameters are all {@code ?} or all {@code $n}.
   *
   * @throws UntraceableException with the cause, if the statement must not run
   */
  public Analysis analyze(String sql) {
    return Statements.analyze(catalog, pure, statement(sql));
  }

  /** A statement that cannot be traced may still be a query about the schema. */
  public static Optional<SchemaQuery> aboutTheSchema(String sql) {
    return SchemaQuery.of(new Tokens(statement(sql)));
  }

  /**
   * A command that has the server parse a statement and do nothing else, so that it fails exactly
   * if the syntax is wrong. It has no semicolon of the statement's, and none of its values.
   */
  public static String syntaxCheck(String sql) {
    StringJoiner bare = new StringJoiner(" ");
    boolean named = false;
    for (Token token : statement(sql)) {
      bare.add(
          switch (token.type()) {
            case STRING -> "''";
            case NUMBER -> "1";
            case OPERATOR -> token.text();
            // PL/pgSQL would take a column of this name for its own clause.
            default -> named && token.is("into") ? Sql.quote("into") : token.sql();
          });
      named = token.is("as") || token.is(".");
    }
    // PL/pgSQL parses a whole block first. After EXPLAIN it takes any start for SQL.
    String text = bare.toString().replace(": =", ":=");
    // PL/pgSQL has its own meaning for these words, so commands of the same grammar stand in.
    text =
        text.replaceFirst("^begin( work| transaction)?\\b", "start transaction")
            .replaceFirst("^rollback( work| transaction)? to\\b", "release")
            .replaceFirst("^(commit|end|rollback)\\b", "abort");
    boolean oddStart = ODD_START.matcher(text).lookingAt();
    String block = "BEGIN RETURN; " + (oddStart ? "EXPLAIN " : "") + text + "; END";
    return "DO E'" + block.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static List<Token> statement(String sql) {
    Lexer lexer = Script.lexer(sql, Lexer.Dialect.JDBC);
    List<Token> tokens = lexer.nextStatement();
    if (!lexer.nextStatement().isEmpty()) {
      throw UntraceableException.unsupported("more than one statement at a time");
    }
    return tokens;
  }
}
