package dev.pmesh.sql.syntax;

import dev.pmesh.sql.UntraceableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tokens of one statement, with its brackets paired. Indexes past either end are harmless. */
public final class Tokens {
  private static final Token END = new Token(Token.Type.END, "", 0);

  private final List<Token> tokens;
  private final int[] partners;

  public Tokens(List<Token> tokens) {
    this.tokens = tokens;
    this.partners = new int[tokens.size()];
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < size(); i++) {
      partners[i] = i;
      if (is(i, "(") || is(i, "[")) {
        open.push(i);
      } else if (is(i, ")") || is(i, "]")) {
        if (open.isEmpty() || is(open.element(), "(") != is(i, ")")) {
          throw errorAt(i);
        }
        partners[i] = open.pop();
        partners[partners[i]] = i;
      }
    }
    if (!open.isEmpty()) {
      throw errorAt(size());
    }
  }

  public int size() {
    return tokens.size();
  }

  public Token get(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : END;
  }

  /** Whether these words or symbols start at the index. */
  public boolean is(int index, String... phrase) {
    for (int i = 0; i < phrase.length; i++) {
      if (!get(index + i).is(phrase[i])) {
        return false;
      }
    }
    return true;
  }

  /** The index after the phrase if it is there, and otherwise the same index. */
  public int skip(int index, String... phrase) {
    return is(index, phrase) ? index + phrase.length : index;
  }

  /** The index after a phrase that must be there. */
  public int expect(int index, String... phrase) {
    if (!is(index, phrase)) {
      throw errorAt(index);
    }
    return index + phrase.length;
  }

  /** The index of the matching bracket; for any other token, its own. */
  public int partner(int index) {
    return index < size() ? partners[index] : index;
  }

  /** What the parentheses that open at the index enclose. */
  public Span inside(int index) {
    return new Span(expect(index, "("), partner(index));
  }

  /** Where a phrase first occurs outside brackets and as a keyword, or else the span's end. */
  public int find(Span span, String... phrase) {
    for (int i = span.from(); i < span.to(); i = Math.max(i, partner(i)) + 1) {
      if (is(i, phrase) && !is(i - 1, ".") && !(is(i, "from") && is(i - 1, "distinct"))) {
        return i;
      }
    }
    return span.to();
  }

  /** The first token after a leading WITH clause. */
  public int afterWith() {
    int at = 0;
    while (at < size() && (at == 0 ? is(0, "with") : is(at, ","))) {
      int as = find(new Span(at, size()), "as");
      at = partner(find(new Span(as, size()), "(")) + 1;
    }
    return at;
  }

  public boolean hasParameter(Span span) {
    return IntStream.range(span.from(), span.to())
        .anyMatch(index -> get(index).type() == Token.Type.PARAMETER);
  }

  /** The highest number of a parameter. */
  public int parameterCount() {
    return tokens.stream()
        .filter(token -> token.type() == Token.Type.PARAMETER)
        .mapToInt(token -> Integer.parseInt(token.text()))
        .max()
        .orElse(0);
  }

  /** Whether any token {@linkplain Token#mayReadTheClock may}. */
  public boolean mayReadTheClock() {
    return tokens.stream().anyMatch(Token::mayReadTheClock);
  }

  /** The parts between commas that are outside brackets. */
  public List<Span> split(Span span) {
    List<Span> parts = new ArrayList<>();
    for (int from = span.from(); from <= span.to() && !span.isEmpty(); ) {
      int to = find(new Span(from, span.to()), ",");
      parts.add(new Span(from, to));
      from = to + 1;
    }
    return parts;
  }

  /**
   * The conditions that AND joins, without their brackets. One that may not be such stays whole.
   */
  public List<Span> conjuncts(Span condition) {
    int at = condition.from();
    if (is(at, "(") && partner(at) + 1 == condition.to() && !is(at + 1, "select")) {
      return conjuncts(inside(at));
    }
    int and = find(condition, "and");
    if (and == condition.to()
        || Stream.of("or", "between", "case")
            .anyMatch(it -> find(condition, it) < condition.to())) {
      return List.of(condition);
    }
    List<Span> all = new ArrayList<>();
    for (; at < condition.to(); at = and + 1) {
      and = find(new Span(at, condition.to()), "and");
      all.addAll(conjuncts(new Span(at, and)));
    }
    return all;
  }

  public String name(int index) {
    if (!get(index).isName()) {
      throw errorAt(index);
    }
    return get(index).text();
  }

  /** The parts of the dotted name at the index, which takes {@code 2 * parts - 1} tokens. */
  public List<String> dotted(int index) {
    List<String> parts = new ArrayList<>(List.of(name(index)));
    for (int i = index + 1; is(i, ".") && get(i + 1).isName(); i += 2) {
      parts.add(name(i + 1));
    }
    return parts;
  }

  /** The index after the dotted name at the index. */
  public int afterDotted(int index) {
    return index + 2 * dotted(index).size() - 1;
  }

  /** The names in the parenthesised list at the index. */
  public List<String> names(int index) {
    List<String> names = new ArrayList<>();
    for (Span part : split(inside(index))) {
      if (part.to() != part.from() + 1) {
        throw errorAt(part.from() + 1);
      }
      names.add(name(part.from()));
    }
    return names;
  }

  /** The tokens as they were written, less comments. */
  public String text(Span span) {
    StringBuilder text = new StringBuilder();
    for (int i = span.from(); i < span.to(); i++) {
      text.append(i == span.from() ? "" : " ").append(get(i).sql());
    }
    return text.toString();
  }

  /** The whole statement, for the JDBC driver. */
  @Override
  public String toString() {
    return text(new Span(0, size()));
  }

  /** A syntax error that quotes no literal, since a literal may be someone's data. */
  public UntraceableException errorAt(int index) {
    return UntraceableException.grammar(
        switch (get(index).type()) {
          case END -> "syntax error at end of input";
          case STRING, NUMBER -> "syntax error at the literal at offset " + get(index).offset();
          default -> "syntax error at or near \"" + get(index).text() + "\"";
        });
  }
}
