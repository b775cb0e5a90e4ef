package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange.Parameter;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values that one condition compares a column with. Each must be a literal or a parameter
 * that the column's {@link KeyType} takes, with nothing around it but parentheses and casts to that
 * type.
 */
final class KeyValues {
  private static final int NONE = -1;

  private final Outline outline;
  private final Tokens tokens;
  private final Column column;
  private final KeyType type;

  /** Those among the values read, whose types only a run can tell. */
  final List<Parameter> parameters = new ArrayList<>();

  KeyValues(Outline outline, Column column, KeyType type) {
    this.outline = outline;
    this.tokens = outline.template().tokens();
    this.column = column;
    this.type = type;
  }

  /** Null unless all are such values. */
  @Nullable List<Sql> of(List<SqlNode> nodes) {
    List<Span> spans = new ArrayList<>();
    for (SqlNode node : nodes) {
      Span span = span(node);
      if (span == null) {
        return null;
      }
      spans.add(span);
    }
    return at(spans);
  }

  /** The same, for tokens. An array counts as a value of its elements' type. */
  @Nullable List<Sql> at(List<Span> spans) {
    if (spans.isEmpty() || !spans.stream().allMatch(s -> value(s.from(), false) == s.to())) {
      return null;
    }
    return spans.stream().map(outline.template()::constant).toList();
  }

  /** The token after the value that starts here. */
  private int value(int from, boolean inCast) {
    int at = from;
    if (tokens.is(at, "(")) {
      int close = tokens.partner(at);
      at = value(at + 1, inCast || tokens.is(close + 1, "::")) == close ? close + 1 : NONE;
    } else if (tokens.is(at, "cast", "(")) {
      int as = value(at + 2, true);
      int close = tokens.partner(at + 1);
      at = tokens.is(as, "as") && cast(as + 1) == close ? close + 1 : NONE;
    } else {
      at = bare(at, inCast);
    }
    while (tokens.is(at, "::")) {
      at = cast(at + 1);
    }
    return at;
  }

  private int bare(int at, boolean inCast) {
    Token token = tokens.get(at);
    if (token.type() == Token.Type.PARAMETER) {
      boolean cast = inCast || tokens.is(at + 1, "::");
      parameters.add(new Parameter(Integer.parseInt(token.text()), type, cast));
      return at + 1;
    }
    if (token.is("true") || token.is("false")) {
      return type == KeyType.BOOLEAN ? at + 1 : NONE;
    }
    int digits = tokens.skip(at, "-");
    if (tokens.get(digits).type() == Token.Type.NUMBER) {
      String number = (digits > at ? "-" : "") + tokens.get(digits).text();
      return type.takesNumber(number) ? digits + 1 : NONE;
    }
    // A type's name may stand before a string.
    int string = token.isName() ? cast(at) : at;
    Token text = tokens.get(string);
    return text.isText() && type.takesText(text.text()) ? string + 1 : NONE;
  }

  private int cast(int at) {
    TypeName to = TypeName.read(tokens, at);
    boolean taken =
        type == KeyType.ENUM
            ? to.qualified().equals(TypeName.of(column.type()).qualified())
            : type.takesType(to.qualified());
    return taken ? to.end() : NONE;
  }

  /** The tokens of an expression, or null if it has a column, a call or a query. */
  @Nullable Span span(SqlNode expression) {
    int from = Integer.MAX_VALUE;
    int to = 0;
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(expression));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      Leaf leaf = node instanceof SqlIdentifier ? outline.leaf(node) : null;
      if (leaf != null && (leaf.role() == Role.CONSTANT || leaf.role() == Role.TYPE)) {
        from = Math.min(from, leaf.span().from());
        to = Math.max(to, leaf.span().to());
      } else if (node.getKind() == SqlKind.PLUS || node.getKind() == SqlKind.TIMES) {
        pending.addAll(((SqlCall) node).getOperandList());
      } else {
        return null;
      }
    }
    // The tree has no parentheses, so take in those that open or close between the leaves.
    Span leaves = new Span(from, to);
    for (int i = leaves.from(); i < leaves.to(); i++) {
      from = Math.min(from, tokens.partner(i));
      to = Math.max(to, tokens.partner(i) + 1);
    }
    return new Span(from, to);
  }
}
