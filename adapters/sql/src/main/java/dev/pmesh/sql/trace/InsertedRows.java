package dev.pmesh.sql.trace;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/**
 * The column list and the rows of an INSERT, with room in both for a guard's own columns.
 *
 * @param keys null unless all rows give their keys as literals and parameters
 * @param guessable whether it is VALUES with a key that somebody could ask for
 * @param computed what can be worked out of such keys, if {@code keys} is null
 * @param single whether it is one row of VALUES that a SELECT could give as well
 * @param chosen whether a query has a say in which keys there are
 * @param select the query that gives the rows, if it is one SELECT
 */
record InsertedRows(
    List<String> columns,
    @Nullable KeyRange keys,
    boolean guessable,
    @Nullable KeyRange computed,
    boolean single,
    boolean chosen,
    @Nullable Select select) {
  static InsertedRows bind(
      Queries queries, Scope scope, Target target, int end, ColumnValues values) {
    Template template = queries.outline.template();
    Tokens tokens = template.tokens();
    int at = target.end();
    if (tokens.is(at, "default", "values") && at + 2 == end) {
      template.replace(new Span(at, end), InsertedRows::printDefaults);
      ComputedKeys computed = new ComputedKeys(template, target, List.of());
      List<List<Span>> row = computed.guessable(List.of(List.of()));
      return new InsertedRows(
          List.of(), null, !row.isEmpty(), computed.of(row), false, false, null);
    }
    int open = at;
    boolean listed =
        tokens.is(at, "(")
            && Stream.of("select", "with", "(").noneMatch(w -> tokens.is(open + 1, w))
            && !tokens.is(at + 1, "values", "(");
    if (listed
        && Stream.of(".", "[")
            .anyMatch(s -> tokens.find(tokens.inside(open), s) < tokens.partner(open))) {
      throw UntraceableException.unsupported("inserting into a field or an element of a column");
    }
    List<String> given = listed ? tokens.names(at) : target.table().columnNames();
    at = listed ? tokens.partner(at) + 1 : at;
    int listEnd = at;
    at = tokens.skip(at, "overriding", "system", "value");

    // Parentheses around the whole query change nothing.
    for (; tokens.is(at, "(") && tokens.partner(at) == end - 1; at++, end--) {
      template.replace(new Span(at, at + 1), "");
      template.replace(new Span(end - 1, end), "");
    }
    Outline.Parsed parsed = queries.outline.parse("", new Span(at, end), "");
    int width = queries.bind(parsed.query(), scope).size();
    if (width == 0 && !listed) {
      throw UntraceableException.unsupported("INSERT from a query without columns");
    }
    if (width > given.size() || (listed && width < given.size())) {
      throw UntraceableException.syntax(
          "INSERT has " + width + " values for " + given.size() + " columns");
    }
    List<String> columns =
        given.subList(0, width).stream().map(c -> target.column(c).name()).toList();
    queries.trace.columns.write(columns);
    boolean givesKey = givesKey(target.table(), columns);
    if (listed) {
      template.replace(new Span(target.end(), listEnd), "");
    }
    template.append(listEnd - 1, (rewrite, out) -> printColumns(columns, rewrite, out));

    if (tokens.is(at, "values") && parsed.query().getKind() == SqlKind.VALUES) {
      for (Span row : tokens.split(new Span(at + 1, end))) {
        template.append(row.to() - 2, InsertedRows::printValues);
        Streams.forEachPair(
            columns.stream(), tokens.split(tokens.inside(row.from())).stream(), values::add);
      }
      KeyRange keys = keys(queries, target, columns, (SqlCall) parsed.query());
      Span row = new Span(at + 2, end - 1);
      boolean single =
          tokens.partner(at + 1) == row.to() && tokens.find(row, "default") == row.to();
      if (single) {
        template.replace(
            new Span(at, row.from()),
            (rewrite, out) -> out.add(rewrite.entries() == null ? "VALUES (" : "SELECT"));
        template.replace(
            new Span(row.to(), end),
            (rewrite, out) -> out.add(rewrite.entries() == null ? ")" : ""));
        template.append(row.to(), Writes.entries("FROM "));
      }
      boolean chosen = givesKey && hasQueryInKey(tokens, new Span(at + 1, end), target, columns);
      if (keys != null) {
        return new InsertedRows(columns, keys, true, null, single, chosen, null);
      }
      ComputedKeys computed = new ComputedKeys(template, target, columns);
      List<List<Span>> rows =
          computed.guessable(
              tokens.split(new Span(at + 1, end)).stream()
                  .map(each -> tokens.split(tokens.inside(each.from())))
                  .toList());
      return new InsertedRows(
          columns, null, !rows.isEmpty(), computed.of(rows), single, chosen, null);
    }
    columns.forEach(values::addUnknown);
    if (!isPlainSelect(parsed.query())) {
      columns.forEach(column -> values.addConstant(column, null));
    }
    if (isPlainSelect(parsed.query()) && parsed.selectListEnd() > 0) {
      // Not through a subquery, where literals would become text before they meet their columns.
      template.append(parsed.selectListEnd() - 1, InsertedRows::printValues);
      for (int i = 0; i < columns.size(); i++) {
        Field field = Objects.requireNonNull(queries.lastSelect).field(i);
        if (field != null && field.input() != null) {
          values.addSelected(columns.get(i), field.sql());
        }
      }
    } else {
      template.append(
          at - 1,
          (rewrite, out) -> {
            printValues(rewrite, out.add(" SELECT *"));
            out.add(" FROM (");
          });
      template.append(end - 1, (rewrite, out) -> out.add(") AS source"));
    }
    Select select = isPlainSelect(parsed.query()) ? queries.lastSelect : null;
    return new InsertedRows(columns, null, false, null, false, givesKey, select);
  }

  /** Limits the key columns of a stand-in for the table to what the SELECT can give them. */
  void limitKeys(Queries queries, Target target, TableUse standIn) {
    KeyRanges ranges = queries.trace.ranges;
    for (String key : select == null ? List.<String>of() : target.table().primaryKey()) {
      Column column = target.column(key);
      Field.Origin inserted = new Field.Origin(standIn, column);
      Field.Origin source = Objects.requireNonNull(select).origin(columns.indexOf(key));
      SqlNode value = select.expression(columns.indexOf(key));
      Sql byDefault = columns.contains(key) ? null : ComputedKeys.byDefault(target, key);
      if (byDefault != null) {
        ranges.limit(inserted, new KeyRange.OneOf(List.of(byDefault)), List.of());
      } else if (source != null && ranges.mergeAlike(source.column(), column)) {
        ranges.follow(source, inserted);
      } else if (value != null) {
        KeyValues reader = ranges.reader(queries.outline, column);
        List<Sql> constant = reader == null ? null : reader.of(List.of(value));
        if (reader != null && constant != null) {
          ranges.limit(inserted, asStored(constant, column), reader.parameters);
        }
      }
    }
  }

  /** Notes what the SELECT gives each column. */
  void noteSelected(Queries queries, Target target, ColumnValues values) {
    if (select != null) {
      queries.trace.ranges.copy(select, columns, queries.outline.template().tokens());
      for (int i = 0; i < columns.size(); i++) {
        SqlNode value = select.expression(i);
        KeyValues reader =
            queries.trace.ranges.reader(queries.outline, target.column(columns.get(i)));
        values.addConstant(
            columns.get(i), value == null || reader == null ? null : reader.span(value));
      }
    }
  }

  /** Whether a reader could ask for a row of these columns by its key, or the start of that. */
  private static boolean givesKey(Relation table, List<String> columns) {
    List<String> key = table.primaryKey();
    if (key.isEmpty() || columns.contains(key.get(0))) {
      return !key.isEmpty();
    }
    Relation.Default first = table.keyDefaults().get(key.get(0));
    if (first == null
        || !key.stream().allMatch(c -> columns.contains(c) || table.keyDefaults().containsKey(c))) {
      // It can insert no row.
      return false;
    }
    return switch (Freshness.ofDefault(first)) {
      case RANDOM -> false;
      // A reader can try each number with the rest of the key.
      case SEQUENCE -> key.stream().anyMatch(columns::contains);
      case NONE -> true;
    };
  }

  private static boolean hasQueryInKey(
      Tokens tokens, Span rows, Target target, List<String> columns) {
    for (Span row : tokens.split(rows)) {
      List<Span> cells = tokens.split(tokens.inside(row.from()));
      for (int i = 0; i < cells.size() && i < columns.size(); i++) {
        if (target.table().primaryKey().contains(columns.get(i))
            && ComputedKeys.hasQuery(tokens, cells.get(i))) {
          return true;
        }
      }
    }
    return false;
  }

  static boolean isPlainSelect(SqlNode query) {
    SqlNode body = query instanceof SqlOrderBy ordered ? ordered.query : query;
    return (body instanceof SqlWith with ? with.body : body) instanceof SqlSelect;
  }

  private static @Nullable KeyRange keys(
      Queries queries, Target target, List<String> columns, SqlCall values) {
    List<KeyRange.Parameter> parameters = new ArrayList<>();
    List<KeyRange.Bound> bounds = new ArrayList<>();
    for (String key : target.table().primaryKey()) {
      List<SqlNode> cells = new ArrayList<>();
      for (SqlNode row : values.getOperandList()) {
        if (((SqlCall) row).operandCount() != columns.size()) {
          throw UntraceableException.syntax("VALUES lists must all be the same length");
        }
        if (!columns.contains(key)) {
          return null;
        }
        cells.add(((SqlCall) row).operand(columns.indexOf(key)));
      }
      KeyValues reader = queries.trace.ranges.reader(queries.outline, target.column(key));
      List<Sql> constants = reader == null ? null : reader.of(cells);
      if (reader == null || constants == null) {
        return null;
      }
      parameters.addAll(reader.parameters);
      bounds.add(new KeyRange.Bound(key, asStored(constants, target.column(key))));
    }
    return bounds.isEmpty() ? null : new KeyRange(bounds, parameters);
  }

  /** 1.66 is inserted into numeric(2, 1) as 1.7, which it does not equal. */
  private static KeyRange.OneOf asStored(List<Sql> constants, Column column) {
    return new KeyRange.OneOf(
        constants.stream().map(v -> Sql.concat("CAST(", v, " AS " + column.type() + ")")).toList());
  }

  private static void printColumns(List<String> columns, Rewrite rewrite, Sql.Builder out) {
    Stream<String> names =
        Stream.concat(
            columns.stream(), rewrite.inserted().stream().map(Rewrite.Assignment::column));
    out.add(" (" + String.join(", ", names.map(Sql::quote).toList()) + ")");
  }

  private static void printValues(Rewrite rewrite, Sql.Builder out) {
    rewrite.inserted().forEach(extra -> out.add(", ").add(extra.value()));
  }

  private static void printDefaults(Rewrite rewrite, Sql.Builder out) {
    if (rewrite.inserted().isEmpty()) {
      out.add("DEFAULT VALUES");
    } else {
      printColumns(List.of(), rewrite, out);
      out.add(" VALUES (")
          .join(", ", Lists.transform(rewrite.inserted(), Rewrite.Assignment::value))
          .add(")");
    }
  }
}
