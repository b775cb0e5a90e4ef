package dev.pmesh.sql.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** The guard's own column, which statements cannot see. */
public final class LabelColumn {
  public static final String NAME = "pmesh_label";

  private static final Set<String> BEFORE_LIST = Vocabulary.words("select distinct by ( , )");
  private static final Set<String> AFTER_LIST = Vocabulary.words("from ) , having window order");

  private LabelColumn() {}

  /**
   * A view's definition as it would be without that column. PostgreSQL spells out {@code *} and
   * NATURAL when a view is made, and so puts it in lists of columns.
   */
  public static List<Token> leaveOut(List<Token> definition) {
    Tokens tokens = new Tokens(definition);
    List<Token> kept = new ArrayList<>();
    Deque<Boolean> inCall = new ArrayDeque<>(List.of(false));
    for (int at = 0; at < tokens.size(); at++) {
      int end = inCall.element() ? at : itemEnd(tokens, at);
      if (end > at && tokens.is(end, ",")) {
        at = end;
      } else if (end > at && kept.get(kept.size() - 1).is(",")) {
        kept.remove(kept.size() - 1);
        at = end - 1;
      } else {
        kept.add(tokens.get(at));
        if (tokens.is(at, "(") || tokens.is(at, "[")) {
          inCall.push(tokens.is(at, "[") || takesValues(tokens, at));
        } else if (tokens.is(at, ")") || tokens.is(at, "]")) {
          inCall.pop();
        }
      }
    }
    return kept;
  }

  /** The end of a list's item that is just that column, or else its start. */
  private static int itemEnd(Tokens tokens, int at) {
    if (!tokens.get(at).isName() || !BEFORE_LIST.contains(tokens.get(at - 1).text())) {
      return at;
    }
    int end = tokens.afterDotted(at);
    boolean last = end == tokens.size() || AFTER_LIST.contains(tokens.get(end).text());
    return last && tokens.name(end - 1).equals(NAME) ? end : at;
  }

  /**
   * There the column was asked for, and the view is refused. A list of aliases follows two names.
   */
  private static boolean takesValues(Tokens tokens, int open) {
    Token before = tokens.get(open - 1);
    Token second = tokens.get(open - 2);
    boolean aliases = second.is(")") || (second.isName() && !Vocabulary.isReserved(second));
    return before.isName()
        && !Vocabulary.isReserved(before)
        && !aliases
        && !tokens.is(open + 1, "select");
  }
}
