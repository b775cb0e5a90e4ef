package dev.pmesh.sql.syntax;

import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Names the valid forms that the outline has no room for, in a statement that it failed on. */
public final class RareForms {
  private static final Set<String> JOINS = Vocabulary.words("from join , (");

  private RareForms() {}

  public static Optional<String> in(Tokens tokens) {
    for (int at = 0; at < tokens.size(); at++) {
      String form = phrase(tokens, at);
      form = form == null ? join(tokens, at) : form;
      if (form != null) {
        return Optional.of(form);
      }
    }
    return Optional.empty();
  }

  private static @Nullable String phrase(Tokens tokens, int at) {
    if (tokens.is(at, "search", "depth", "first") || tokens.is(at, "search", "breadth", "first")) {
      return "SEARCH in a recursive query";
    } else if (tokens.is(at, ")", "cycle") && tokens.get(at + 2).isName()) {
      return "CYCLE in a recursive query";
    } else if (tokens.is(at, "rows", "from", "(")) {
      return "ROWS FROM";
    } else if (tokens.is(at, "collation", "for")) {
      return "COLLATION FOR";
    } else if (tokens.is(at, "is", "json") || tokens.is(at, "is", "not", "json")) {
      return "IS JSON";
    } else if (tokens.is(at, "at", "local")) {
      return "AT LOCAL";
    } else if (tokens.is(at, "using") && tokens.get(at + 1).type() == Token.Type.OPERATOR) {
      return "ORDER BY with this operator";
    }
    boolean table = (tokens.is(at, "from") || tokens.is(at, "join") || tokens.is(at, "update"));
    return table && tokens.get(at + 1).isName() && tokens.is(tokens.afterDotted(at + 1), "*")
        ? "* after the name of a table"
        : null;
  }

  private static @Nullable String join(Tokens tokens, int at) {
    if (tokens.is(at, "using", "(") && tokens.is(tokens.partner(at + 1) + 1, "as")) {
      return "an alias for the columns of USING";
    }
    if (tokens.is(at, "(") && JOINS.contains(tokens.get(at - 1).text())) {
      Span inside = tokens.inside(at);
      Token next = tokens.get(inside.to() + 1);
      boolean named = next.is("as") || (next.isName() && !Vocabulary.isReserved(next));
      if (named && tokens.find(inside, "join") < tokens.find(inside, "select")) {
        return "an alias for a join in parentheses";
      }
    }
    return tokens.is(at, "join") && isNested(tokens, at) ? "a JOIN b JOIN c ON ... ON ..." : null;
  }

  /** Whether another join begins before this one has its condition. */
  private static boolean isNested(Tokens tokens, int join) {
    for (int back = 1; back <= 3; back++) {
      if (tokens.is(join - back, "cross") || tokens.is(join - back, "natural")) {
        return false;
      }
    }
    int at = join + 1;
    while (at < tokens.size() && !tokens.is(at, "join")) {
      if (tokens.is(at, "on") || tokens.is(at, "using") || tokens.is(at, ")")) {
        return false;
      }
      at = tokens.partner(at) + 1;
    }
    return at < tokens.size();
  }
}
