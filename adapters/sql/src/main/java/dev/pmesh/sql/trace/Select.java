package dev.pmesh.sql.trace;

import com.google.common.primitives.Ints;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT. */
final class Select {
  private final Queries queries;
  private final Expressions expressions;
  private final Outline outline;
  private Scope scope;

  /** The result columns that are plain columns, by their index. */
  private final Map<Integer, Field> listed = new HashMap<>();

  /** The expressions of the result columns, but for those of a star. */
  private final Map<Integer, SqlNode> values = new HashMap<>();

  Select(Queries queries, Scope scope) {
    this.queries = queries;
    this.expressions = queries.expressions;
    this.outline = queries.outline;
    this.scope = scope;
  }

  List<String> bind(SqlSelect select, List<SqlNode> order) {
    int start = queries.trace.omissions.next();
    queries.trace.listsRows |= select.getFrom() == null && !queries.trace.isOutermost();
    scope = scope.with(new From(queries, scope).bind(select.getFrom()));
    List<SqlNode> items = select.getSelectList();
    Leaf first = expressions.function(items.get(0));
    boolean distinctOn = first != null && first.role() == Role.DISTINCT_ON;
    List<String> columns = list(items.subList(distinctOn ? 1 : 0, items.size()), Clause.SELECT);
    queries.where(select.getWhere(), scope);
    if (select.getGroup() != null) {
      select.getGroup().forEach(item -> groupItem(item, columns));
      new KeyGrouping(outline, scope, item -> groupedField(item, columns)).widen(select.getGroup());
    }
    expressions.bind(select.getHaving(), scope, Clause.HAVING);
    for (SqlNode node : select.getWindowList()) {
      SqlWindow window = (SqlWindow) node;
      queries.name(window.operand(0));
      expressions.bind(window.getOrderList(), scope, Clause.WINDOW);
    }
    if (distinctOn) {
      ((SqlCall) items.get(0)).getOperandList().forEach(item -> orderItem(item, columns));
    }
    order.forEach(item -> orderItem(item, columns));
    if (distinctOn
        || (select.getHaving() != null && !queries.monotone.isLeastCount(select.getHaving()))) {
      queries.trace.omissions.forbid(start);
    }
    return columns;
  }

  /** Binds a select list or a RETURNING list, and returns the names of its columns. */
  List<String> list(List<SqlNode> items, Clause clause) {
    List<String> columns = new ArrayList<>();
    for (SqlNode item : items) {
      Role role = item instanceof SqlIdentifier ? outline.leaf(item).role() : Role.OPAQUE;
      if (role == Role.STAR) {
        for (Field field : star(outline.bind(item), clause)) {
          listed.put(columns.size(), field);
          columns.add(field.name());
        }
      } else if (item.getKind() == SqlKind.AS) {
        SqlNode value = ((SqlCall) item).operand(0);
        if (expressions.isStar(value)) {
          throw UntraceableException.unsupported("an alias for *");
        }
        value(value, columns.size(), clause);
        columns.add(queries.name(((SqlCall) item).operand(1)));
      } else if (role != Role.NOTHING) {
        value(item, columns.size(), clause);
        columns.add(expressions.name(item));
      }
      if (columns.size() > Limits.COLUMNS) {
        throw UntraceableException.tooLarge("result columns", Limits.COLUMNS);
      }
    }
    return columns;
  }

  /** The named items of its FROM clause. */
  Collection<Input> inputs() {
    return scope.names.inputs.values();
  }

  /** The table's column that a result column is, if any. */
  Field.@Nullable Origin origin(int index) {
    Field field = listed.get(index);
    return field == null ? null : field.compared();
  }

  /** Null unless that result column is a plain column. */
  @Nullable Field field(int index) {
    return listed.get(index);
  }

  @Nullable SqlNode expression(int index) {
    return values.get(index);
  }

  private void value(SqlNode value, int index, Clause clause) {
    expressions.bind(value, scope, clause);
    values.put(index, value);
    Leaf name = name(value);
    Field field = name == null ? null : scope.findField(name.parts());
    if (field != null) {
      listed.put(index, field);
    }
  }

  /** Spells a star out, so that it takes in no hidden column and none that is added later. */
  private List<Field> star(Leaf star, Clause clause) {
    List<Field> fields =
        star.parts().isEmpty() ? scope.names.fields : scope.input(star.parts()).fields();
    if (fields.isEmpty()) {
      throw scope.names.inputs.isEmpty()
          ? UntraceableException.syntax("SELECT * with no tables specified is not valid")
          : UntraceableException.unsupported("* over a table without columns");
    }
    for (Input input :
        star.parts().isEmpty() ? scope.names.inputs.values() : List.of(scope.input(star.parts()))) {
      WidthCheck check = queries.trace.widthChecks.remove(input);
      if (check != null) {
        check.add();
      }
    }
    Tokens tokens = outline.template().tokens();
    // TABLE t is short for SELECT * FROM t.
    boolean table = tokens.is(star.span().from(), "table");
    StringJoiner sql = new StringJoiner(", ", table ? "SELECT " : "", table ? " FROM" : "");
    StringJoiner spelt = new StringJoiner(", ", table ? "SELECT " : "", table ? " FROM" : "");
    for (int i = 0; i < fields.size(); ) {
      Field field = fields.get(i);
      Input input = field.input() == null ? null : scope.findInput(field.input());
      int end = input == null ? i : Math.min(fields.size(), i + input.fields().size());
      if (input != null
          && input.use() == null
          && !input.guessed()
          && fields.subList(i, end).equals(input.fields())) {
        // A subquery hides nothing, and its columns need not have names of their own.
        sql.add(Sql.quote(input.alias()) + ".*");
        if (queries.trace.lineage.mayHandUp(input)) {
          input.fields().forEach(each -> spelt.add(each.sql()));
        } else {
          spelt.add(Sql.quote(input.alias()) + ".*");
        }
        i = end;
      } else {
        field.read(clause);
        String column = input == null ? merged(field) : field.sql();
        sql.add(column);
        spelt.add(column);
        i++;
      }
    }
    // Parentheses around t.* change nothing, but around the list they would make one row of it.
    Span span = star.span();
    while (tokens.is(span.from() - 1, "(") && tokens.partner(span.from() - 1) == span.to()) {
      span = new Span(span.from() - 1, span.to() + 1);
    }
    String plain = sql.toString();
    String screened = spelt.toString();
    List<TableUse> uses = plain.equals(screened) ? List.of() : queries.trace.uses;
    outline
        .template()
        .replace(
            span,
            (rewrite, out) ->
                out.add(
                    uses.stream().anyMatch(use -> rewrite.screen(use.scan()) != null)
                        ? screened
                        : plain));
    return fields;
  }

  private String merged(Field field) {
    long namesakes = scope.names.fields.stream().filter(f -> f.name().equals(field.name())).count();
    return (namesakes == 1 ? "" : field.sql() + " AS ") + Sql.quote(field.name());
  }

  /** In ORDER BY and DISTINCT ON, a bare name is a result column before it is an input column. */
  void orderItem(SqlNode item, List<String> columns) {
    if (position(item, columns) < 0 && !resultColumn(item, columns)) {
      expressions.bind(item, scope, Clause.ORDER_BY);
    }
  }

  /** In GROUP BY it is the other way round. */
  private void groupItem(SqlNode item, List<String> columns) {
    if (KeyGrouping.GROUPINGS.contains(item.getKind())) {
      ((SqlCall) item).getOperandList().forEach(member -> groupItem(member, columns));
      return;
    }
    Leaf name = name(item);
    boolean input =
        name == null
            || name.parts().size() > 1
            || Namespace.find(scope.names.fields, name.last()) != null;
    if (input || !resultColumn(item, columns)) {
      expressions.bind(item, scope, Clause.GROUP_BY);
    }
  }

  private boolean resultColumn(SqlNode item, List<String> columns) {
    Leaf name = name(item);
    int index = name == null || name.parts().size() > 1 ? -1 : columns.indexOf(name.last());
    if (name == null || index < 0) {
      return false;
    }
    outline.bind(item);
    // A position cannot be taken for an input column. With two candidates the name stays, so
    // that the server can judge whether they are the same.
    if (index == columns.lastIndexOf(name.last())) {
      outline.template().replace(name.span(), Integer.toString(index + 1));
    }
    return true;
  }

  /** The column that an item of GROUP BY stands for, by its name or through the select list. */
  private @Nullable Field groupedField(SqlNode item, List<String> columns) {
    Leaf name = name(item);
    if (name != null
        && (name.parts().size() > 1 || Namespace.find(scope.names.fields, name.last()) != null)) {
      return scope.findField(name.parts());
    }
    return listed.get(name == null ? position(item, columns) : columns.indexOf(name.last()));
  }

  /** The index of the result column that a number stands for, or -1 if the item is none. */
  private int position(SqlNode item, List<String> columns) {
    Leaf leaf = item instanceof SqlIdentifier ? outline.leaf(item) : null;
    Token token = leaf == null ? null : outline.template().tokens().get(leaf.span().from());
    Integer number =
        token != null && token.type() == Token.Type.NUMBER ? Ints.tryParse(token.text()) : null;
    // The server would find the guard's own column there.
    if (number != null && number == columns.size() + 1) {
      throw UntraceableException.unknownPosition(number.toString());
    }
    return number == null ? -1 : number - 1;
  }

  private @Nullable Leaf name(SqlNode item) {
    Leaf leaf = item instanceof SqlIdentifier ? outline.leaf(item) : null;
    return leaf != null && leaf.role() == Role.NAME ? leaf : null;
  }
}
