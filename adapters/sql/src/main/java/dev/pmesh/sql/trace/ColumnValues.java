package dev.pmesh.sql.trace;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gathers {@link Write#values}. */
final class ColumnValues {
  private final Tokens tokens;
  private final ImmutableListMultimap.Builder<String, Integer> values =
      ImmutableListMultimap.builder();

  private final Map<String, List<Sql>> constants = new HashMap<>();
  private final Set<String> computed = new HashSet<>();
  private final Set<String> asProposed = new HashSet<>();

  private final Map<String, String> selected = new HashMap<>();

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
    if (proposed) {
      asProposed.add(column);
    } else {
      addConstant(column, expression);
    }
  }

  /** Takes in an expression for {@link #constants} alone. Null stands for any. */
  void addConstant(String column, @Nullable Span expression) {
    Sql constant = expression == null ? null : constant(expression);
    if (constant == null) {
      computed.add(column);
    } else {
      constants.computeIfAbsent(column, first -> new ArrayList<>()).add(constant);
    }
  }

  private @Nullable Sql constant(Span expression) {
    Span value = withoutCast(expression);
    Token token = tokens.get(value.from());
    if (value.from() + 1 != value.to()) {
      return null;
    } else if (token.type() == Token.Type.PARAMETER) {
      return Sql.of("?", Integer.parseInt(token.text()));
    } else if (!value.equals(expression)) {
      return null;
    } else if (token.type() == Token.Type.NUMBER) {
      return token.text().startsWith("0") && token.text().length() > 1
          ? null
          : Sql.of(token.text());
    }
    return token.isText() && !token.text().contains("'") ? Sql.of("'" + token.text() + "'") : null;
  }

  void addSelected(String column, String reference) {
    selected.put(column, reference);
  }

  Map<String, String> selected() {
    return Map.copyOf(selected);
  }

  Set<String> proposed() {
    return Set.copyOf(asProposed);
  }

  Map<String, List<Sql>> constants() {
    return Map.copyOf(Maps.filterKeys(constants, column -> !computed.contains(column)));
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
