package dev.pmesh.sql.trace;

import com.google.common.collect.ImmutableListMultimap;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;

/** Gathers {@link Write#values}. */
final class ColumnValues {
  private final Tokens tokens;
  private final ImmutableListMultimap.Builder<String, Integer> values =
      ImmutableListMultimap.builder();

  ColumnValues(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Takes in the expression that a column is given. */
  void add(String column, Span expression) {
    Span value = withoutCast(expression);
    int at = value.from();
    boolean alone = at + 1 == value.to();
    boolean proposed =
        at + 3 == value.to()
            && tokens.is(at, Writes.EXCLUDED, ".")
            && tokens.get(at + 2).text().equals(column);
    if (alone && tokens.get(at).type() == Token.Type.PARAMETER) {
      values.put(column, Integer.parseInt(tokens.get(at).text()));
    } else if (!(alone && tokens.is(at, "null")) && !proposed) {
      addUnknown(column);
    }
  }

  void addUnknown(String column) {
    values.put(column, Write.NO_PARAMETER);
  }

  ImmutableListMultimap<String, Integer> all() {
    return values.build();
  }

  private Span withoutCast(Span value) {
    int at = value.from();
    if (tokens.is(at, "cast", "(")
        && tokens.is(at + 3, "as")
        && tokens.partner(at + 1) + 1 == value.to()) {
      return new Span(at + 2, at + 3);
    }
    return tokens.is(at + 1, "::") && TypeName.read(tokens, at + 2).end() == value.to()
        ? new Span(at, at + 1)
        : value;
  }
}
