package dev.pmesh.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.UntraceableException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into tokens by PostgreSQL's rules, one statement at a time. */
public final class Lexer {
  /** Who wrote the text, which decides what {@code ?} and a backslash mean. */
  public enum Dialect {
    /** {@code ?} is a parameter, and {@code ??} the operator. */
    JDBC,
    /** As on the wire: {@code ?} is an operator. */
    NATIVE,
    /** A file for psql, whose backslash commands are skipped. */
    PSQL
  }

  private static final int MAX_NAME_BYTES = 63;

  private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";
  private static final Pattern NUMBER = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern NEWER_NUMBER = Pattern.compile("0[xXoObB]_?\\p{XDigit}|[\\d.]+_\\d");
  private static final Pattern DOLLAR_TAG = Pattern.compile("\\$([\\p{L}_][\\p{L}\\d_]*)?\\$");
  private static final Pattern PARAMETER = Pattern.compile("\\$[1-9]\\d{0,4}(?!\\d)");
  private static final Pattern CONTINUATION = Pattern.compile("[ \t]*+[\r\n]\\s*+'");
  private static final Pattern END_OF_COPY = Pattern.compile("^\\\\\\.$", Pattern.MULTILINE);

  private final String text;
  private final Dialect dialect;
  private int at;
  private int questionMarks;
  private boolean numbered;

  public Lexer(String text, Dialect dialect) {
    if (text.indexOf('\0') >= 0) {
      throw UntraceableException.syntax("the text contains a zero byte");
    }
    this.text = text;
    this.dialect = dialect;
    this.at = text.startsWith("\uFEFF") ? 1 : 0;
  }

  /** The tokens of the next statement that is not empty, without its semicolon; none at the end. */
  public List<Token> nextStatement() {
    List<Token> tokens = new ArrayList<>();
    questionMarks = 0;
    numbered = false;
    while (skipBlanks()) {
      Token token = next();
      if (!token.is(";")) {
        tokens.add(token);
      } else if (!tokens.isEmpty()) {
        break;
      }
    }
    if (numbered && questionMarks > 0) {
      throw UntraceableException.syntax("a statement cannot mix ? and $n parameters");
    }
    return tokens;
  }

  /** Reads the rest of the text, and keeps none of its tokens. */
  public int countTokens() {
    int count = 0;
    for (; skipBlanks(); count++) {
      next();
    }
    return count;
  }

  /** How much of the text has been read. */
  public int offset() {
    return at;
  }

  /** Skips the rows that follow {@code COPY ... FROM stdin} in a dump. */
  public void skipCopyData() {
    Matcher end = END_OF_COPY.matcher(text);
    at = end.find(at) ? end.end() : text.length();
  }

  private boolean skipBlanks() {
    while (at < text.length()) {
      char c = peek(0);
      if (" \t\n\r\f".indexOf(c) >= 0) {
        at++;
      } else if (text.startsWith("--", at) || (c == '\\' && dialect == Dialect.PSQL)) {
        while (at < text.length() && peek(0) != '\n' && peek(0) != '\r') {
          at++;
        }
      } else if (text.startsWith("/*", at)) {
        skipComment();
      } else {
        return true;
      }
    }
    return false;
  }

  private void skipComment() {
    int depth = 0;
    do {
      if (at >= text.length()) {
        throw UntraceableException.syntax("unterminated comment");
      }
      int step = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
      depth += step;
      at += step == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private Token next() {
    int start = at;
    char c = peek(0);
    if (c == '\'') {
      return new Token(Token.Type.STRING, literal(string(false)), start);
    } else if (c == '"') {
      return new Token(Token.Type.QUOTED, name(quoted('"', false)), start);
    } else if (peek(1) == '\'' && (c == 'n' || c == 'N')) {
      at++;
      return new Token(Token.Type.WORD, "nchar", start);
    } else if (peek(1) == '\'' && "eEbBxX".indexOf(c) >= 0) {
      at++;
      return new Token(Token.Type.STRING, prefixedString(Ascii.toUpperCase(c)), start);
    } else if (startsWord(c)) {
      return word();
    } else if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
      if (!take(NUMBER) || startsWord(peek(0))) {
        throw NEWER_NUMBER.matcher(text).region(start, text.length()).lookingAt()
            ? UntraceableException.unsupported("a number with underscores or in another base")
            : UntraceableException.syntax("trailing junk after a number");
      }
      return new Token(Token.Type.NUMBER, text.substring(start, at), start);
    } else if (c == '$') {
      return dollar();
    } else if (isQuestionMark()) {
      at++;
      return parameter(++questionMarks, start);
    } else if (OPERATOR_CHARS.indexOf(c) >= 0) {
      return operator();
    } else if ("()[],;.:".indexOf(c) >= 0) {
      at += text.startsWith("::", at) ? 2 : 1;
      return new Token(Token.Type.PUNCTUATION, text.substring(start, at), start);
    } else if (c == '{' && dialect == Dialect.JDBC) {
      throw UntraceableException.unsupported("a JDBC escape in braces");
    }
    throw UntraceableException.syntax("syntax error at or near \"" + c + "\"");
  }

  private Token word() {
    int start = at;
    while (startsWord(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
      at++;
    }
    String word = name(Ascii.toLowerCase(text.substring(start, at)));
    if (word.equals("u") && (text.startsWith("&'", at) || text.startsWith("&\"", at))) {
      throw UntraceableException.unsupported("a U& escape");
    }
    return new Token(Token.Type.WORD, word, start);
  }

  private Token dollar() {
    int start = at;
    if (take(PARAMETER)) {
      numbered = true;
      return parameter(Integer.parseInt(text.substring(start + 1, at)), start);
    }
    int end = take(DOLLAR_TAG) ? text.indexOf(text.substring(start, at), at) : -1;
    if (end < 0) {
      throw UntraceableException.syntax("unterminated dollar-quoted string, or a bad parameter");
    }
    String body = text.substring(at, end);
    at = end + (at - start);
    return new Token(Token.Type.STRING, literal(body), start);
  }

  private static Token parameter(int number, int start) {
    if (number > Limits.PARAMETERS) {
      throw UntraceableException.tooLarge("parameters", Limits.PARAMETERS);
    }
    return new Token(Token.Type.PARAMETER, Integer.toString(number), start);
  }

  private Token operator() {
    int start = at;
    StringBuilder symbol = new StringBuilder();
    while (OPERATOR_CHARS.indexOf(peek(0)) >= 0
        && !isQuestionMark()
        && !text.startsWith("--", at)
        && !text.startsWith("/*", at)) {
      if (symbol.append(peek(0)).length() > MAX_NAME_BYTES) {
        throw UntraceableException.syntax("operator too long");
      }
      at += peek(0) == '?' && dialect == Dialect.JDBC ? 2 : 1;
    }
    // In "a<-1" the minus starts a token of its own, unless the operator is a non-standard one.
    if (symbol.chars().allMatch(c -> "+-*/<>=".indexOf(c) >= 0)) {
      while (symbol.length() > 1 && "+-".indexOf(symbol.charAt(symbol.length() - 1)) >= 0) {
        symbol.setLength(symbol.length() - 1);
        at--;
      }
    }
    return new Token(Token.Type.OPERATOR, symbol.toString(), start);
  }

  private String prefixedString(char prefix) {
    String body = string(prefix == 'E');
    if (prefix != 'E' && !body.chars().allMatch(Character::isLetterOrDigit)) {
      throw UntraceableException.syntax("bad bit string");
    }
    return prefix + "'" + body.replace("'", "''") + "'";
  }

  private String string(boolean escapes) {
    StringBuilder body = new StringBuilder(quoted('\'', escapes));
    while (take(CONTINUATION)) {
      at--;
      body.append(quoted('\'', escapes));
    }
    return body.toString();
  }

  /** Reads to the closing quote. Escaped quotes are decoded, and other escapes are kept. */
  private String quoted(char quote, boolean escapes) {
    StringBuilder body = new StringBuilder();
    for (at++; peek(0) != quote || peek(1) == quote; at++) {
      if (at >= text.length()) {
        throw UntraceableException.syntax("unterminated " + (quote == '"' ? "name" : "string"));
      }
      if (peek(0) == quote || (escapes && peek(0) == '\\')) {
        body.append(peek(1) == quote ? "" : "\\");
        at++;
      }
      body.append(peek(0));
    }
    at++;
    return body.toString();
  }

  /** A form that means the same whatever the server's {@code standard_conforming_strings} is. */
  private static String literal(String value) {
    String quoted = "'" + value.replace("'", "''") + "'";
    return value.indexOf('\\') < 0 ? quoted : "E" + quoted.replace("\\", "\\\\");
  }

  private static String name(String name) {
    if (name.isEmpty()
        || name.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw UntraceableException.syntax("a name is empty or is not valid Unicode");
    }
    int end =
        name.offsetByCodePoints(0, Math.min(name.codePointCount(0, name.length()), MAX_NAME_BYTES));
    while (Utf8.encodedLength(name.substring(0, end)) > MAX_NAME_BYTES) {
      end = name.offsetByCodePoints(end, -1);
    }
    return name.substring(0, end);
  }

  private boolean take(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(at, text.length());
    boolean found = matcher.lookingAt();
    at = found ? matcher.end() : at;
    return found;
  }

  private boolean isQuestionMark() {
    return dialect == Dialect.JDBC && peek(0) == '?' && peek(1) != '?';
  }

  private char peek(int ahead) {
    return at + ahead < text.length() ? text.charAt(at + ahead) : '\0';
  }

  private static boolean startsWord(char c) {
    return Ascii.isLowerCase(c) || Ascii.isUpperCase(c) || c == '_' || c >= 0x80;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
