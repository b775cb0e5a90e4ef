package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the keys of VALUES that expressions and defaults give, by having them computed again.
 *
 * @param columns those that the INSERT gives values to
 */
record ComputedKeys(Template template, Target target, List<String> columns) {
  /** Each call gives a new value, so nobody could ask for a key that it left free. */
  private static final Set<String> FRESH =
      Vocabulary.words(
          "nextval random gen_random_uuid uuidv4 uuidv7 clock_timestamp statement_timestamp");

  /** The cells of those rows whose keys somebody could ask for. */
  List<List<Span>> guessable(List<List<Span>> rows) {
    List<String> key = target.table().primaryKey();
    if (key.isEmpty()
        || !target.table().columnNames().containsAll(key)
        || KeyType.of(target.column(key.get(0))) == null) {
      return List.of();
    }
    return rows.stream()
        .filter(cells -> key.stream().noneMatch(column -> isFresh(cells, column)))
        .toList();
  }

  /** The leading key columns of such rows, as far as they can be computed. */
  @Nullable KeyRange of(List<List<Span>> rows) {
    List<KeyRange.Bound> bounds = new ArrayList<>();
    for (String key : target.table().primaryKey()) {
      List<Sql> values =
          rows.stream().flatMap(cells -> Stream.ofNullable(value(cells, key))).toList();
      if (rows.isEmpty() || values.size() < rows.size()) {
        break;
      }
      bounds.add(new KeyRange.Bound(key, new KeyRange.OneOf(values)));
    }
    return bounds.isEmpty() ? null : new KeyRange(bounds);
  }

  /** A key column's default as it is stored, or null if it cannot be computed. */
  static @Nullable Sql byDefault(Target target, String key) {
    String text = target.table().keyDefaults().get(key);
    // The driver could take a question mark for a parameter.
    return text == null || text.contains("?") ? null : stored(Sql.of(text), target.column(key));
  }

  private @Nullable Sql value(List<Span> cells, String key) {
    Span cell = cell(cells, key);
    if (cell == null) {
      return byDefault(target, key);
    }
    if (hasQuery(template.tokens(), cell) || calls(cell, Vocabulary.SET_FUNCTIONS)) {
      return null;
    }
    Sql.Builder text = Sql.builder();
    template.print(cell, Rewrite.NONE, text);
    return stored(text.build(), target.column(key));
  }

  static boolean hasQuery(Tokens tokens, Span cell) {
    return has(tokens, cell, "select") || has(tokens, cell, "table");
  }

  private static @Nullable Sql stored(Sql value, Column column) {
    return KeyType.of(column) == null
        ? null
        : Sql.concat("CAST(", value, " AS " + column.type() + ")");
  }

  private boolean isFresh(List<Span> cells, String key) {
    Span cell = cell(cells, key);
    return cell == null
        ? !target.table().keyDefaults().containsKey(key)
        : calls(cell, FRESH) && !hasQuery(template.tokens(), cell) && !hasChoice(cell);
  }

  /** As in {@code coalesce(?, gen_random_uuid())}, which is fresh only if no key is given. */
  private boolean hasChoice(Span cell) {
    return has(template.tokens(), cell, "coalesce") || has(template.tokens(), cell, "case");
  }

  private static boolean has(Tokens tokens, Span cell, String word) {
    return IntStream.range(cell.from(), cell.to()).anyMatch(at -> tokens.is(at, word));
  }

  /** Null if the column takes its default. */
  private @Nullable Span cell(List<Span> cells, String key) {
    int at = columns.indexOf(key);
    return at < 0 || at >= cells.size() || has(template.tokens(), cells.get(at), "default")
        ? null
        : cells.get(at);
  }

  private boolean calls(Span cell, Set<String> functions) {
    Tokens tokens = template.tokens();
    return IntStream.range(cell.from(), cell.to())
        .anyMatch(at -> functions.contains(tokens.get(at).text()) && tokens.is(at + 1, "("));
  }
}
