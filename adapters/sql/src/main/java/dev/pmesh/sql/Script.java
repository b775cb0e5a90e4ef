package dev.pmesh.sql;

import dev.pmesh.sql.syntax.Lexer;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;

/** Splits text at the semicolons that end statements. Empty statements are dropped. */
public final class Script {
  private Script() {}

  /** Splits text written for JDBC, in which {@code ?} is a parameter. */
  public static List<String> split(String text) {
    List<String> statements = new ArrayList<>();
    Lexer lexer = lexer(text, Lexer.Dialect.JDBC);
    for (List<Token> next = lexer.nextStatement(); !next.isEmpty(); next = lexer.nextStatement()) {
      statements.add(text.substring(next.get(0).offset(), lexer.offset()));
    }
    return statements;
  }

  /**
   * Splits text from the wire, in which {@code ?} is an operator, into the tokens of its
   * statements.
   */
  public static List<Tokens> splitNative(String text) {
    List<Tokens> statements = new ArrayList<>();
    Lexer lexer = lexer(text, Lexer.Dialect.NATIVE);
    for (List<Token> next = lexer.nextStatement(); !next.isEmpty(); next = lexer.nextStatement()) {
      statements.add(new Tokens(next));
    }
    return statements;
  }

  /** How many tokens {@link #splitNative} would make. */
  public static int countNative(String text) {
    return lexer(text, Lexer.Dialect.NATIVE).countTokens();
  }

  /** The main keyword of each statement in text written for JDBC, after any WITH. */
  public static List<String> verbs(String text) {
    List<String> verbs = new ArrayList<>();
    Lexer lexer = lexer(text, Lexer.Dialect.JDBC);
    for (List<Token> next = lexer.nextStatement(); !next.isEmpty(); next = lexer.nextStatement()) {
      Tokens tokens = new Tokens(next);
      verbs.add(tokens.get(tokens.afterWith()).text());
    }
    return verbs;
  }

  static Lexer lexer(String text, Lexer.Dialect dialect) {
    if (text.length() > Limits.CHARACTERS) {
      throw UntraceableException.tooLarge("characters", Limits.CHARACTERS);
    }
    return new Lexer(text, dialect);
  }
}
