package dev.pmesh.jdbc.internal.store;

import dev.pmesh.sql.Script;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What the text of a function in SQL or PL/pgSQL names. In doubt, a name counts. */
final class FunctionBody {
  /** Each reaches rows with no FROM clause, runs other text, or changes something. */
  private static final Set<String> COMMANDS =
      Vocabulary.words(
          """
          alter call copy create cursor delete do drop execute explain insert merge notify refcursor
          table truncate update
          """);

  /** All are reserved, so none can be an alias. */
  private static final Set<String> AFTER_FROM =
      Vocabulary.words(
          "except fetch group having intersect into limit offset order select union where window");

  /** Between their parentheses, FROM only parts two arguments. */
  private static final Set<String> TAKE_FROM = Vocabulary.words("extract overlay substring trim");

  final Set<String> commands = new TreeSet<>();

  /** What stands in a FROM clause and is no call. */
  final Set<String> relations = new TreeSet<>();

  /** What a WITH clause defines. */
  final Set<String> queries = new HashSet<>();

  /** With those of fields, since {@code row.name} can be a call. */
  final Set<String> calls = new HashSet<>();

  final Set<String> operators = new HashSet<>();
  final Set<String> names = new HashSet<>();

  final List<Tokens> statements;

  /** The last token of each of the {@link #relations}. */
  final Set<Token> items = new HashSet<>();

  /** Throws an {@code UntraceableException} if the text cannot be split into tokens. */
  FunctionBody(String text) {
    statements = Script.splitNative(text);
    for (Tokens statement : statements) {
      for (int i = 0; i < statement.size(); i++) {
        note(statement, i);
      }
      findRelations(statement, 0, statement.size(), false);
    }
  }

  private void note(Tokens tokens, int at) {
    Token token = tokens.get(at);
    if (token.type() == Token.Type.OPERATOR) {
      operators.add(token.text());
    } else if (token.isName()) {
      names.add(token.text());
      if (tokens.is(at + 1, "(") || tokens.is(at - 1, ".")) {
        calls.add(token.text());
      }
      if (token.type() == Token.Type.WORD
          && COMMANDS.contains(token.text())
          && !tokens.is(at - 1, ".")
          && !tokens.is(at, "do", "nothing")
          && !tokens.is(at, "do", "update")) {
        commands.add(token.text());
      }
      int as = tokens.is(at + 1, "(") ? tokens.partner(at + 1) + 1 : at + 1;
      if (tokens.is(as, "as")
          && tokens.is(tokens.skip(tokens.skip(as + 1, "not"), "materialized"), "(")) {
        queries.add(token.text());
      }
    }
  }

  private static boolean areLoopVariables(Tokens tokens, int from) {
    int at = from + 1;
    while (tokens.is(at, ",")) {
      at += 2;
    }
    return tokens.is(at, "in");
  }

  /**
   * Goes through one level of brackets.
   *
   * @param item whether an item of a FROM clause may start here
   */
  private void findRelations(Tokens tokens, int from, int to, boolean item) {
    boolean inFrom = item;
    boolean loopIsDue = false;
    boolean arguments = TAKE_FROM.contains(keyword(tokens, from - 2));
    for (int at = from; at < to; at = tokens.partner(at) + 1) {
      String word = keyword(tokens, at);
      if (tokens.partner(at) > at) {
        findRelations(tokens, at + 1, tokens.partner(at), item);
        item = false;
      } else if (word.equals("for") && areLoopVariables(tokens, at + 1)) {
        loopIsDue = true;
      } else if (loopIsDue && word.equals("loop")) {
        // Anywhere else this word may be an alias.
        loopIsDue = false;
        inFrom = false;
        item = false;
      } else if (AFTER_FROM.contains(word)
          || (item && (word.equals("with") || tokens.is(at, "values", "(")))) {
        inFrom = false;
        item = false;
      } else if (word.equals("join")
          || (word.equals("from") && !arguments && !compares(tokens, at))) {
        inFrom = true;
        item = true;
      } else if (tokens.is(at, ",")) {
        item = inFrom;
      } else if (item
          && !word.equals("lateral")
          && !word.equals("only")
          && !tokens.is(at, "rows", "from")) {
        item = false;
        if (tokens.get(at).isName() && !tokens.is(tokens.afterDotted(at), "(")) {
          relations.add(String.join(".", tokens.dotted(at)));
          items.add(tokens.get(tokens.afterDotted(at) - 1));
        }
      }
    }
  }

  private static boolean compares(Tokens tokens, int from) {
    return tokens.is(from - 2, "is", "distinct") || tokens.is(from - 3, "is", "not", "distinct");
  }

  /** Empty unless it is a word, and not the name of a field or a result's column. */
  private static String keyword(Tokens tokens, int at) {
    Token token = tokens.get(at);
    boolean named = tokens.is(at - 1, ".") || (tokens.is(at - 1, "as") && !tokens.is(at - 2, "."));
    return token.type() == Token.Type.WORD && !named ? token.text() : "";
  }
}
