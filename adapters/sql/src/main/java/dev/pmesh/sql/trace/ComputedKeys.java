package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  /** Computing one of these again gives another value. */
  private static final Set<String> VOLATILE =
      Vocabulary.words(
          "nextval random random_normal clock_timestamp statement_timestamp timeofday");

  private static final Set<String> UUIDS =
      Vocabulary.words(
          "gen_random_uuid uuidv4 uuidv7 uuid_generate_v1 uuid_generate_v1mc uuid_generate_v4"
              + " uuid_generate_v7");

  /** The cells of those rows that somebody could ask for, if only by the first key column. */
  List<List<Span>> guessable(List<List<Span>> rows) {
    List<String> key = target.table().primaryKey();
    if (key.isEmpty()
        || !target.table().columnNames().containsAll(key)
        || KeyType.of(target.column(key.get(0))) == null) {
      return List.of();
    }
    return rows.stream()
        .filter(
            cells -> key.stream().allMatch(c -> isFilled(cells, c)) && !isFresh(cells, key.get(0)))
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
    Relation.Default value = target.table().keyDefaults().get(key);
    // The driver could take a question mark for a parameter.
    return value == null || value.isVolatile() || value.text().contains("?")
        ? null
        : stored(Sql.of(value.text()), target.column(key));
  }

  private @Nullable Sql value(List<Span> cells, String key) {
    Span cell = cell(cells, key);
    if (cell == null) {
      return byDefault(target, key);
    }
    if (hasQuery(template.tokens(), cell)
        || calls(cell, Vocabulary.SET_FUNCTIONS)
        || !isRepeatable(cell)) {
      return null;
    }
    return stored(print(cell), target.column(key));
  }

  private Sql print(Span cell) {
    Sql.Builder text = Sql.builder();
    template.print(cell, Rewrite.NONE, text);
    return text.build();
  }

  static boolean hasQuery(Tokens tokens, Span cell) {
    return has(tokens, cell, "select") || has(tokens, cell, "table");
  }

  private static @Nullable Sql stored(Sql value, Column column) {
    return KeyType.of(column) == null
        ? null
        : Sql.concat("CAST(", value, " AS " + column.type() + ")");
  }

  /** If not, the insert fails whatever the table holds. */
  private boolean isFilled(List<Span> cells, String key) {
    return cell(cells, key) != null || target.table().keyDefaults().containsKey(key);
  }

  private boolean isFresh(List<Span> cells, String key) {
    Span cell = cell(cells, key);
    return cell == null
        ? Freshness.ofDefault(Objects.requireNonNull(target.table().keyDefaults().get(key)))
            != Freshness.NONE
        : !hasQuery(template.tokens(), cell) && Freshness.of(print(cell).text()) != Freshness.NONE;
  }

  /** Also {@code coalesce(?, gen_random_uuid())}, which is either the given key or a fresh one. */
  private boolean isRepeatable(Span cell) {
    if (!calls(cell, VOLATILE) && !calls(cell, UUIDS)) {
      return true;
    }
    Tokens tokens = template.tokens();
    int open = cell.from() + 1;
    return tokens.is(cell.from(), "coalesce", "(")
        && tokens.partner(open) == cell.to() - 1
        && tokens.split(tokens.inside(open)).stream()
            .allMatch(
                each -> isRepeatable(each) || Freshness.of(print(each).text()) != Freshness.NONE);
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
