package dev.pmesh.sql.syntax;

import dev.pmesh.sql.Sql;
import java.util.regex.Pattern;

/**
 * One PostgreSQL token.
 *
 * @param text a word folded to lower case, a quoted name without its quotes, a string in a form
 *     that is safe to print, or a parameter's number
 * @param offset where it starts in the source
 */
public record Token(Type type, String text, int offset) {
  private static final Pattern MOMENT =
      Pattern.compile("(?i)(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])");

  public enum Type {
    WORD,
    QUOTED,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Whether this is that unquoted word or symbol. */
  public boolean is(String expected) {
    return (type == Type.WORD || type == Type.OPERATOR || type == Type.PUNCTUATION)
        && text.equals(expected);
  }

  public boolean isName() {
    return type == Type.WORD || type == Type.QUOTED;
  }

  /** Whether this is a string without a type, and so not one of bits. */
  public boolean isText() {
    return type == Type.STRING && (text.startsWith("'") || text.startsWith("E"));
  }

  /**
   * Whether this is a string such as {@code 'today'}. As a date it means when its statement was
   * prepared, so two statements need not agree on it.
   */
  public boolean mayReadTheClock() {
    return type == Type.STRING && MOMENT.matcher(text).find();
  }

  /** The token as the JDBC driver must be given it. */
  public String sql() {
    return switch (type) {
      case QUOTED -> Sql.quote(text);
      case PARAMETER -> "$" + text;
      case OPERATOR -> text.replace("?", "??");
      default -> text;
    };
  }
}
