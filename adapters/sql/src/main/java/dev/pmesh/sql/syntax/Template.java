package dev.pmesh.sql.syntax;

import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement's tokens with the edits made while binding it; prints the SQL that runs. */
public final class Template {
  /** SQL that may depend on what a guard asks for. */
  @FunctionalInterface
  public interface Piece {
    void print(Rewrite rewrite, Sql.Builder out);
  }

  private static final Piece NOTHING = (rewrite, out) -> {};

  private final Tokens tokens;
  private final @Nullable Piece[] replacements;
  private final Map<Integer, Piece> insertions = new HashMap<>();
  private final Map<Integer, String> openings = new HashMap<>();

  private final BitSet inConstants = new BitSet();

  public Template(Tokens tokens) {
    this.tokens = tokens;
    this.replacements = new Piece[tokens.size()];
  }

  public Tokens tokens() {
    return tokens;
  }

  public void replace(Span span, Piece piece) {
    Arrays.fill(replacements, span.from(), span.to(), NOTHING);
    replacements[span.from()] = piece;
  }

  public void replace(Span span, String text) {
    replace(span, (rewrite, out) -> out.add(text));
  }

  /** Prints a name in quotes, so that the server cannot take it for a keyword. */
  public void quote(int index) {
    replace(new Span(index, index + 1), Sql.quote(tokens.name(index)));
  }

  /** Adds a piece after a token, and after the pieces that were added there earlier. */
  public void append(int index, Piece piece) {
    insertions.merge(
        index,
        piece,
        (first, second) ->
            (rewrite, out) -> {
              first.print(rewrite, out);
              second.print(rewrite, out);
            });
  }

  /** Puts text around some tokens, and around all that was put there earlier. */
  public void surround(Span span, String before, String after) {
    openings.merge(span.from(), before, (inner, outer) -> outer + inner);
    append(span.to() - 1, (rewrite, out) -> out.add(after));
  }

  /**
   * Has the server take the uses of one {@code $n} for one value, as it must to find its type or to
   * match an expression in GROUP BY. Those in a {@link #constant} stay apart, so that they get the
   * same type here as in a query for a range's labels.
   */
  public void shareParameters() {
    for (int i = 0; i < tokens.size(); i++) {
      if (tokens.get(i).type() == Token.Type.PARAMETER
          && replacements[i] == null
          && !inConstants.get(i)) {
        int number = Integer.parseInt(tokens.get(i).text());
        replacements[i] = (rewrite, out) -> out.addShared(number);
      }
    }
  }

  public void print(Span span, Rewrite rewrite, Sql.Builder out) {
    for (int i = span.from(); i < span.to(); i++) {
      if (i > span.from() && replacements[i] != NOTHING) {
        out.add(" ");
      }
      printToken(i, rewrite, out.add(openings.getOrDefault(i, "")));
      insertions.getOrDefault(i, NOTHING).print(rewrite, out);
    }
  }

  /** Prints tokens that hold no reference, without what was appended to them. */
  public Sql constant(Span span) {
    inConstants.set(span.from(), span.to());
    Sql.Builder out = Sql.builder();
    for (int i = span.from(); i < span.to(); i++) {
      printToken(i, Rewrite.NONE, out.add(i > span.from() ? " " : ""));
    }
    return out.build();
  }

  private void printToken(int index, Rewrite rewrite, Sql.Builder out) {
    Token token = tokens.get(index);
    Piece piece = replacements[index];
    if (piece != null) {
      piece.print(rewrite, out);
    } else if (token.type() == Token.Type.PARAMETER) {
      out.add(rewrite.parameter(Integer.parseInt(token.text())));
    } else {
      out.add(token.sql());
    }
  }
}
