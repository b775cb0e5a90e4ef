package dev.pmesh.sql.trace;

import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The arms of each CASE in the value of a total. One that few members take can give their values
 * away, however many take the others, so each counts as a total of its own.
 */
record Arms(Template template, Rewrite rewrite) {
  /** Each arm's condition repeats those before it, and all must fit into one statement. */
  private static final int MOST_TOKENS = 10_000;

  /**
   * Whether a call's are few, and each CASE is computed for every row that reaches it. If not, the
   * call makes no total.
   */
  static boolean canBeTold(Tokens tokens, int open) {
    Span value = tokens.inside(open);
    long arms = 0;
    boolean coalesces = false;
    boolean maySkip = false;
    for (int at = value.from(); at < value.to(); at++) {
      if (tokens.is(at, "case") && maySkip) {
        return false;
      }
      arms += beginsResult(tokens, at) ? 1 : 0;
      coalesces |= tokens.is(at, "coalesce");
      maySkip |= tokens.is(at, "and") || tokens.is(at, "or") || (coalesces && tokens.is(at, ","));
      maySkip &= !beginsResult(tokens, at);
    }
    return arms * (value.to() - value.from()) <= MOST_TOKENS;
  }

  static boolean beginsResult(Tokens tokens, int at) {
    return tokens.is(at, "then") || tokens.is(at, "else");
  }

  /** For each, the condition that a row takes it. That computes no more than the value does. */
  List<Sql> in(Span value) {
    Tokens tokens = template.tokens();
    List<Sql> conditions = new ArrayList<>();
    for (int at = value.from(); at < value.to(); at++) {
      int open = at;
      if (tokens.is(at, "case")) {
        at = add(at, conditions);
      } else if (tokens.is(at, "(")
          && Stream.of("select", "with", "values").anyMatch(word -> tokens.is(open + 1, word))) {
        at = tokens.partner(at);
      }
    }
    return conditions;
  }

  /** Gives the END of the CASE. */
  private int add(int start, List<Sql> conditions) {
    Tokens tokens = template.tokens();
    Sql before = Sql.of("CASE");
    int at = start + 1;
    while (!tokens.is(at, "end")) {
      int result = at;
      while (!beginsResult(tokens, result)) {
        result = next(result);
      }
      Sql.Builder head = Sql.builder().add(before).add(" ");
      template.print(new Span(at, result + 1), rewrite, head);
      Sql chosen = head.build();
      at = result + 1;
      while (!tokens.is(at, "when") && !tokens.is(at, "else") && !tokens.is(at, "end")) {
        at = next(at);
      }
      conditions.add(Sql.concat(chosen, " true END"));
      in(new Span(result + 1, at))
          .forEach(it -> conditions.add(Sql.concat(chosen, " ", it, " END")));
      before = Sql.concat(chosen, " false");
    }
    return at;
  }

  /** The token after this one, and after any brackets or CASE that it opens. */
  private int next(int from) {
    Tokens tokens = template.tokens();
    if (from >= tokens.size()) {
      throw tokens.errorAt(from);
    }
    if (!tokens.is(from, "case")) {
      return Math.max(from, tokens.partner(from)) + 1;
    }
    int at = from + 1;
    while (!tokens.is(at, "end")) {
      at = next(at);
    }
    return at + 1;
  }
}
