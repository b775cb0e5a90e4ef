package dev.pmesh.trino.query;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.policy.Policy;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.AutoGroupBy;
import io.trino.sql.tree.BetweenPredicate;
import io.trino.sql.tree.BooleanLiteral;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.Cast;
import io.trino.sql.tree.CoalesceExpression;
import io.trino.sql.tree.ComparisonPredicate;
import io.trino.sql.tree.CreateTable;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.DataType;
import io.trino.sql.tree.Delete;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.DistinctFromPredicate;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.GroupBy;
import io.trino.sql.tree.GroupingElement;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.IfExpression;
import io.trino.sql.tree.InListExpression;
import io.trino.sql.tree.InPredicate;
import io.trino.sql.tree.Insert;
import io.trino.sql.tree.IsNullPredicate;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinCriteria;
import io.trino.sql.tree.JoinOn;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.LambdaExpression;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.LogicalExpression;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Merge;
import io.trino.sql.tree.MergeCase;
import io.trino.sql.tree.MergeInsert;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NotExpression;
import io.trino.sql.tree.NullIfExpression;
import io.trino.sql.tree.NullLiteral;
import io.trino.sql.tree.OrderBy;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.Row;
import io.trino.sql.tree.SearchedCaseExpression;
import io.trino.sql.tree.SelectItem;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.SimpleCaseExpression;
import io.trino.sql.tree.SimpleGroupBy;
import io.trino.sql.tree.SingleColumn;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.StringLiteral;
import io.trino.sql.tree.SubqueryExpression;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableExecute;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.TruncateTable;
import io.trino.sql.tree.Union;
import io.trino.sql.tree.Unnest;
import io.trino.sql.tree.Update;
import io.trino.sql.tree.Values;
import io.trino.sql.tree.WhenClause;
import io.trino.sql.tree.Window;
import io.trino.sql.tree.WindowReference;
import io.trino.sql.tree.WindowSpecification;
import io.trino.sql.tree.With;
import io.trino.sql.tree.WithQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a write's syntax, which Trino has found valid, from the columns that it reads to those
 * that it fills. A column stays out of {@link #deciding} only if it surely has no say in which rows
 * are written, in their order, or in whether the statement fails.
 */
final class Tracer {
  /** Syntax that is not followed. */
  static final class Opaque extends RuntimeException {
    Opaque() {
      super(null, null, false, false);
    }
  }

  record Read(Source source, String column) {
    Taint taint() {
      return source.column(column);
    }
  }

  /**
   * An expression or a column.
   *
   * @param copy the stored column that it is, unchanged
   * @param member the scan whose member it names, or -1
   * @param fragile whether it can fail, or be coerced so that it does. Trino works a value out only
   *     where it is needed, so whatever chooses it has a say in that
   */
  record Value(Set<Read> reads, @Nullable Read copy, int member, boolean fragile) {
    static final Value CONSTANT = new Value(Set.of(), null, -1, false);
    static final Value FRAGILE = new Value(Set.of(), null, -1, true);

    Value naming(int scan) {
      return new Value(reads, copy, scan, fragile);
    }

    Value asFragile() {
      return new Value(reads, null, -1, true);
    }

    @Nullable Type type() {
      return copy == null ? null : copy.source.type(copy.column);
    }

    boolean isMember() {
      return member >= 0;
    }

    static Value of(Collection<Value> parts) {
      return new Value(
          parts.stream().flatMap(part -> part.reads.stream()).collect(toImmutableSet()),
          null,
          -1,
          parts.stream().anyMatch(Value::fragile));
    }
  }

  private record Column(@Nullable String relation, @Nullable String name, Value value) {}

  private record Named(WithQuery query, Scope scope) {}

  /** The names that an expression can see, and the catalog and schema of bare table names. */
  private record Scope(
      @Nullable Scope outer,
      List<Column> columns,
      Map<String, Named> queries,
      @Nullable String catalog,
      @Nullable String schema) {
    Scope with(List<Column> more) {
      return new Scope(this, more, queries, catalog, schema);
    }

    /** Inner ones first. */
    Stream<Column> all() {
      return Stream.concat(columns.stream(), outer == null ? Stream.empty() : outer.all());
    }
  }

  private static final int MOST_RELATIONS = 10_000;

  /** No argument makes these fail. */
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          "any_value",
          "arbitrary",
          "count",
          "length",
          "lower",
          "max",
          "md5",
          "min",
          "sha256",
          "to_hex",
          "to_utf8",
          "upper");

  private static final Set<Class<?>> TOTAL_SYNTAX =
      Set.of(
          BetweenPredicate.class,
          CoalesceExpression.class,
          ComparisonPredicate.class,
          DistinctFromPredicate.class,
          IfExpression.class,
          InListExpression.class,
          InPredicate.class,
          IsNullPredicate.class,
          LogicalExpression.class,
          NotExpression.class,
          NullIfExpression.class,
          Predicated.class,
          SearchedCaseExpression.class,
          SimpleCaseExpression.class,
          WhenClause.class);

  private static final Set<Class<?>> CONSTANTS =
      Set.of(
          BooleanLiteral.class,
          DoubleLiteral.class,
          LongLiteral.class,
          NullLiteral.class,
          StringLiteral.class,
          WindowReference.class);

  /** Window functions that put no other row's values in a row. */
  private static final Set<String> RANKS =
      Set.of("count", "dense_rank", "ntile", "rank", "row_number");

  private final Query query;
  private final Policy policy;
  private final Set<Read> deciding = new HashSet<>();
  private final Set<Read> met = new HashSet<>();

  /** For each scan of a table with a member column, an earlier one that has the same member. */
  private final List<Integer> sameMember = new ArrayList<>();

  private boolean mixed;
  private boolean adopts;
  private int relations;

  Tracer(Query query) {
    this.query = query;
    this.policy = query.zone().boundary().policy();
  }

  Set<Read> deciding() {
    return deciding;
  }

  Set<Read> met() {
    return met;
  }

  /** Whether some ids are only taken for members', as they come from no table of members. */
  boolean adopts() {
    return adopts;
  }

  boolean mixesMembers() {
    return mixed || IntStream.range(0, sameMember.size()).anyMatch(scan -> first(scan) != 0);
  }

  /** Whether storing the value can fail, and so decide whether any row is written. */
  boolean mayBeUnfit(Value value, Lineage.Slot slot) {
    if (query.request().statement() instanceof CreateTableAsSelect) {
      return false;
    }
    Type type = slot.type();
    boolean takesAny =
        type instanceof VarcharType
            || type instanceof VarbinaryType
            || type instanceof BooleanType
            || type instanceof DoubleType;
    return !slot.nullable() || !(takesAny || type.equals(value.type()));
  }

  /** The values that the statement gives the target's columns. */
  Multimap<String, Value> write(List<String> target) {
    Request request = query.request();
    Scope top = new Scope(null, List.of(), Map.of(), request.catalog(), request.schema());
    request.arguments().forEach(argument -> decide(argument, top));
    Multimap<String, Value> written = ArrayListMultimap.create();
    Statement statement = request.statement();
    if (statement instanceof CreateTableAsSelect create) {
      assign(written, target, values(query(create.getQuery(), top)));
    } else if (statement instanceof Insert insert) {
      assign(
          written,
          insert.getColumns().map(Tracer::names).orElse(target),
          values(query(insert.getQuery(), top)));
    } else if (statement instanceof Update update) {
      Scope row = top.with(relation(update.getTable(), top));
      update.getWhere().ifPresent(where -> filter(where, row, 0));
      update
          .getAssignments()
          .forEach(set -> written.put(name(set.getName()), value(set.getValue(), row)));
    } else if (statement instanceof Delete delete) {
      Scope row = top.with(relation(delete.getTable(), top));
      delete.getWhere().ifPresent(where -> filter(where, row, 0));
    } else if (statement instanceof Merge merge) {
      merge(merge, top, target, written);
    } else if (statement instanceof TableExecute execute) {
      Scope row = top.with(relation(execute.getTable(), top));
      execute.getWhere().ifPresent(where -> decide(where, row));
    } else if (!(statement instanceof CreateTable || statement instanceof TruncateTable)) {
      throw new Opaque();
    }
    require(target.containsAll(written.keySet()));
    return written;
  }

  private void merge(Merge merge, Scope top, List<String> target, Multimap<String, Value> written) {
    List<Column> present = relation(merge.getTarget(), top);
    int ownScans = sameMember.size();
    Scope row = top.with(concat(present, relation(merge.getSource(), top)));
    filter(merge.getPredicate(), row, 0);
    for (MergeCase when : merge.getMergeCases()) {
      when.getExpression().ifPresent(condition -> decide(condition, row));
      List<String> names =
          when instanceof MergeInsert && when.getSetColumns().isEmpty()
              ? target
              : names(when.getSetColumns());
      List<Value> values = when.getSetExpressions().stream().map(each -> value(each, row)).toList();
      if (when instanceof MergeInsert && ownScans > 0 && sameMember.size() == ownScans) {
        // A new row of nobody's data becomes the member's whom it names.
        values = values.stream().map(value -> value.naming(0)).toList();
        adopts = true;
      } else if (when instanceof MergeInsert) {
        target.stream()
            .filter(name -> !names.contains(name))
            .forEach(name -> written.put(name, Value.CONSTANT));
      }
      assign(written, names, values);
    }
  }

  private static void assign(
      Multimap<String, Value> written, List<String> names, List<Value> values) {
    require(names.size() == values.size());
    Streams.forEachPair(names.stream(), values.stream(), written::put);
  }

  private List<Column> query(io.trino.sql.tree.Query node, Scope outer) {
    require(node.getFunctions().isEmpty() && node.getWith().filter(With::isRecursive).isEmpty());
    Scope scope = outer;
    for (WithQuery named : node.getWith().map(With::getQueries).orElse(List.of())) {
      Map<String, Named> queries = new HashMap<>(scope.queries);
      queries.put(name(named.getName()), new Named(named, scope));
      scope = new Scope(scope, List.of(), queries, scope.catalog, scope.schema);
    }
    List<Column> output = relation(node.getQueryBody(), scope);
    order(node.getOrderBy(), output, scope);
    return output;
  }

  private List<Column> relation(Relation node, Scope scope) {
    require(++relations < MOST_RELATIONS);
    if (node instanceof QuerySpecification select) {
      return select(select, scope);
    } else if (node instanceof Table table) {
      return table(table, scope);
    } else if (node instanceof AliasedRelation aliased
        && aliased.getRelation() instanceof Unnest unnest) {
      require(aliased.getColumnNames() != null);
      unnest.getExpressions().forEach(each -> decide(each, scope));
      return names(aliased.getColumnNames()).stream()
          .map(name -> new Column(name(aliased.getAlias()), name, Value.FRAGILE))
          .toList();
    } else if (node instanceof AliasedRelation aliased) {
      return renamed(
          relation(aliased.getRelation(), scope),
          name(aliased.getAlias()),
          aliased.getColumnNames() == null ? null : names(aliased.getColumnNames()));
    } else if (node instanceof TableSubquery subquery) {
      return query(subquery.getQuery(), scope);
    } else if (node instanceof Lateral lateral) {
      return query(lateral.getQuery(), scope);
    } else if (node instanceof Join join) {
      return join(join, scope);
    } else if (node instanceof SetOperation operation) {
      return setOperation(operation, scope);
    } else if (node instanceof Values values) {
      values.getRows().forEach(row -> decide(row, scope));
      require(values.getRows().get(0) instanceof Row || values.getRows().get(0) instanceof Literal);
      int width = values.getRows().get(0) instanceof Row row ? row.getFields().size() : 1;
      return Collections.nCopies(width, new Column(null, null, Value.FRAGILE));
    }
    throw new Opaque();
  }

  private List<Column> table(Table table, Scope scope) {
    String bare = table.getName().getSuffix();
    table.getQueryPeriod().ifPresent(period -> decide(period, scope));
    Named named = table.getName().getPrefix().isEmpty() ? scope.queries.get(bare) : null;
    if (named != null) {
      return renamed(
          query(named.query.getQuery(), named.scope),
          bare,
          named.query.getColumnNames().map(Tracer::names).orElse(null));
    }
    CatalogSchemaTableName name =
        Tables.resolve(table.getName(), scope.catalog, scope.schema).orElseThrow(Opaque::new);
    Source source = query.find(name);
    List<String> columns = source == null ? null : source.columns();
    if (source == null || columns == null) {
      throw new Opaque();
    }
    ConnectorViewDefinition view = query.view(name);
    List<Value> inView = view == null ? null : values(view(view));
    require(inView == null || inView.size() == columns.size());
    String member = query.whose(policy, source).column();
    int scan = member == null ? -1 : sameMember.size();
    if (member != null) {
      sameMember.add(scan);
    }
    List<Column> output = new ArrayList<>();
    for (String column : columns) {
      Read read = new Read(source, column);
      met.add(read);
      Value value =
          new Value(
              Set.of(read),
              read,
              column.equals(member) ? scan : -1,
              !isSturdy(source.type(column)));
      if (inView != null) {
        Value inner = inView.get(output.size());
        value =
            new Value(
                Sets.union(inner.reads, value.reads).immutableCopy(),
                inner.copy,
                inner.member,
                inner.fragile);
      }
      output.add(new Column(bare, column, value));
    }
    return output;
  }

  /**
   * Decimals and times can overflow when they are coerced, and nested values fail on a null inside.
   */
  private static boolean isSturdy(@Nullable Type type) {
    return type instanceof VarcharType
        || type instanceof CharType
        || type instanceof VarbinaryType
        || type instanceof BooleanType
        || type instanceof BigintType
        || type instanceof IntegerType
        || type instanceof SmallintType
        || type instanceof DoubleType
        || type instanceof RealType
        || type instanceof UuidType;
  }

  private List<Column> view(ConnectorViewDefinition view) {
    if (Request.parse(view.getOriginalSql(), Map.of(), null, null).statement()
        instanceof io.trino.sql.tree.Query definition) {
      return query(
          definition,
          new Scope(
              null,
              List.of(),
              Map.of(),
              view.getCatalog().orElse(null),
              view.getSchema().orElse(null)));
    }
    throw new Opaque();
  }

  private List<Column> join(Join join, Scope scope) {
    int firstScan = sameMember.size();
    List<Column> left = relation(join.getLeft(), scope);
    int firstOnTheRight = sameMember.size();
    Relation inner =
        join.getRight() instanceof AliasedRelation aliased
            ? aliased.getRelation()
            : join.getRight();
    List<Column> right =
        relation(
            join.getRight(),
            inner instanceof Lateral || inner instanceof Unnest ? scope.with(left) : scope);
    boolean keepsRight = join.getType() == Join.Type.RIGHT || join.getType() == Join.Type.FULL;
    int optional =
        keepsRight
            ? Integer.MAX_VALUE
            : join.getType() == Join.Type.LEFT ? firstOnTheRight : firstScan;
    List<Column> shared = new ArrayList<>();
    JoinCriteria criteria = join.getCriteria().orElse(null);
    if (criteria instanceof JoinOn on) {
      filter(on.getExpression(), scope.with(concat(left, right)), optional);
    } else if (criteria instanceof JoinUsing using) {
      for (String name : names(using.getColumns())) {
        Value one = only(left, name);
        Value other = only(right, name);
        Value both = Value.of(List.of(one, other));
        deciding.addAll(both.reads);
        tie(one, other, optional);
        shared.add(new Column(null, name, both.naming(keepsRight ? -1 : one.member)));
        left = left.stream().filter(column -> !name.equals(column.name)).toList();
        right = right.stream().filter(column -> !name.equals(column.name)).toList();
      }
    } else {
      require(criteria == null);
    }
    boolean keepsLeft = join.getType() == Join.Type.LEFT || join.getType() == Join.Type.FULL;
    return concat(
        shared, concat(keepsRight ? nameless(left) : left, keepsLeft ? nameless(right) : right));
  }

  /** On the side of an outer join that may be missing, no column names the row's member. */
  private static List<Column> nameless(List<Column> columns) {
    return columns.stream()
        .map(it -> new Column(it.relation, it.name, it.value.naming(-1)))
        .toList();
  }

  private List<Column> setOperation(SetOperation operation, Scope scope) {
    require(operation.getCorresponding().isEmpty());
    int firstScan = sameMember.size();
    List<List<Column>> parts =
        operation.getRelations().stream().map(each -> relation(each, scope)).toList();
    List<Column> output = new ArrayList<>();
    boolean tied = false;
    for (Column first : parts.get(0)) {
      require(parts.stream().allMatch(part -> part.size() == parts.get(0).size()));
      List<Value> values = parts.stream().map(part -> part.get(output.size()).value).toList();
      Value all = Value.of(values);
      boolean oneType =
          values.stream()
              .allMatch(value -> value.type() != null && value.type().equals(first.value.type()));
      if (operation.isDistinct() || !(operation instanceof Union) || (all.fragile && !oneType)) {
        deciding.addAll(all.reads);
      }
      boolean member =
          !tied
              && values.stream()
                  .allMatch(value -> value.isMember() && first(value.member) >= firstScan);
      if (member) {
        values.forEach(value -> tie(first.value, value, firstScan));
        tied = true;
      }
      output.add(
          new Column(
              null,
              first.name,
              new Value(
                  all.reads,
                  oneType ? first.value.copy : null,
                  member ? first.value.member : -1,
                  all.fragile)));
    }
    return output;
  }

  private List<Column> select(QuerySpecification node, Scope outer) {
    int firstScan = sameMember.size();
    List<Column> from = node.getFrom().map(each -> relation(each, outer)).orElse(List.of());
    Scope scope = outer.with(from);
    node.getWhere().ifPresent(where -> filter(where, scope, firstScan));
    node.getHaving().ifPresent(having -> decide(having, scope));
    node.getWindows().forEach(window -> decide(window.getWindow(), scope));
    List<Column> output = new ArrayList<>();
    for (SelectItem item : node.getSelect().getSelectItems()) {
      if (item instanceof SingleColumn single) {
        Expression expression = single.getExpression();
        Optional<Identifier> own =
            expression instanceof DereferenceExpression field
                ? field.getField()
                : Optional.of(expression)
                    .filter(Identifier.class::isInstance)
                    .map(Identifier.class::cast);
        output.add(
            new Column(
                null,
                single.getAlias().or(() -> own).map(Tracer::name).orElse(null),
                value(expression, scope)));
      } else {
        output.addAll(star((AllColumns) item, scope));
      }
    }
    for (GroupingElement group :
        node.getGroupBy().map(GroupBy::getGroupingElements).orElse(List.of())) {
      require(!(group instanceof AutoGroupBy));
      mixed |= !(group instanceof SimpleGroupBy);
      group.getExpressions().forEach(key -> sortKey(key, output, scope));
    }
    if (node.getSelect().isDistinct()) {
      output.forEach(column -> deciding.addAll(column.value.reads));
    }
    order(node.getOrderBy(), output, scope);
    return output;
  }

  private static List<Column> star(AllColumns star, Scope scope) {
    require(star.getAliases().isEmpty());
    if (star.getTarget().isEmpty()) {
      return renamed(scope.columns, null, null);
    }
    String relation =
        star.getTarget().get() instanceof Identifier identifier ? name(identifier) : "";
    List<Column> own =
        scope.columns.stream().filter(column -> relation.equals(column.relation)).toList();
    require(!own.isEmpty() && scope.all().noneMatch(column -> relation.equals(column.name)));
    return renamed(own, null, null);
  }

  private void order(Optional<OrderBy> order, List<Column> output, Scope scope) {
    order
        .map(OrderBy::getSortItems)
        .orElse(List.of())
        .forEach(item -> sortKey(item.getSortKey(), output, scope.with(output)));
  }

  private void sortKey(Expression key, List<Column> output, Scope scope) {
    if (key instanceof LongLiteral ordinal) {
      require(ordinal.getParsedValue() <= output.size());
      deciding.addAll(output.get((int) ordinal.getParsedValue() - 1).value.reads);
    } else {
      decide(key, scope);
    }
  }

  /** A condition, which may drop only the rows of the scans from {@code optional} on. */
  private void filter(Expression condition, Scope scope, int optional) {
    if (condition instanceof LogicalExpression and
        && and.getOperator() == LogicalExpression.Operator.AND) {
      and.getTerms().forEach(term -> filter(term, scope, optional));
    } else if (condition instanceof Predicated test
        && test.getPredicate() instanceof ComparisonPredicate is
        && is.getOperator() == ComparisonPredicate.Operator.EQUAL) {
      tie(decide(test.getValue(), scope), decide(is.getRight(), scope), optional);
    } else {
      decide(condition, scope);
    }
  }

  /** Notes that two values name one member. That says nothing of two rows that both stay anyway. */
  private void tie(Value one, Value other, int optional) {
    if (one.isMember() && other.isMember()) {
      int later = Math.max(first(one.member), first(other.member));
      if (later >= optional) {
        sameMember.set(later, Math.min(first(one.member), first(other.member)));
      }
    }
  }

  private int first(int scan) {
    return sameMember.get(scan) == scan ? scan : first(sameMember.get(scan));
  }

  @CanIgnoreReturnValue
  private Value decide(Node node, Scope scope) {
    Value value = value(node, scope);
    deciding.addAll(value.reads);
    return value;
  }

  private Value value(Node node, Scope scope) {
    if (CONSTANTS.contains(node.getClass()) || node instanceof DataType) {
      return Value.CONSTANT;
    } else if (node instanceof Literal) {
      return Value.FRAGILE;
    } else if (node instanceof Identifier identifier) {
      return anyOf(
          scope.all().filter(column -> name(identifier).equals(column.name)).toList(), scope);
    } else if (node instanceof DereferenceExpression field) {
      return field(field, scope);
    } else if (node instanceof io.trino.sql.tree.Query subquery) {
      Value value = Value.of(values(query(subquery, scope)));
      deciding.addAll(value.reads);
      return value.asFragile();
    } else if (node instanceof Predicated test
        && test.getPredicate() instanceof InPredicate in
        && in.getValueList() instanceof SubqueryExpression subquery) {
      int firstScan = sameMember.size();
      List<Value> found = values(query(subquery.getQuery(), scope));
      Value sought = decide(test.getValue(), scope);
      tie(sought, found.get(0), firstScan);
      deciding.addAll(Value.of(found).reads);
      return Value.FRAGILE;
    } else if (node instanceof LambdaExpression lambda) {
      return decide(
          lambda.getBody(),
          scope.with(
              lambda.getArguments().stream()
                  .map(it -> new Column(null, name(it.getName()), Value.CONSTANT))
                  .toList()));
    }
    List<Value> parts = node.getChildren().stream().map(child -> value(child, scope)).toList();
    if (node instanceof CallArgument argument && argument.getName().isEmpty()) {
      return parts.get(0);
    }
    Value value = Value.of(parts);
    boolean total =
        !value.fragile
            && (TOTAL_SYNTAX.contains(node.getClass())
                || (node instanceof Cast cast && cast.isSafe()));
    if (node instanceof FunctionCall call) {
      // A prefix may be a column whose method is called.
      require(call.getName().getPrefix().isEmpty());
      Type only = parts.size() == 1 ? parts.get(0).type() : null;
      boolean storedScalar =
          only != null
              && !(only instanceof ArrayType || only instanceof MapType || only instanceof RowType);
      total =
          (storedScalar || !value.fragile)
              && TOTAL_FUNCTIONS.contains(call.getName().getSuffix())
              && call.getWindow().isEmpty()
              && call.getOrderBy().isEmpty()
              && !call.isDistinct();
      mixed |=
          call.getWindow().isPresent()
              && !RANKS.contains(call.getName().getSuffix())
              && !isByMember(call.getWindow().get(), scope);
    }
    if (!total) {
      deciding.addAll(value.reads);
    }
    return total && !(node instanceof Cast) ? value : value.asFragile();
  }

  private boolean isByMember(Window window, Scope scope) {
    return window instanceof WindowSpecification given
        && given.getPartitionBy().stream().anyMatch(key -> value(key, scope).isMember());
  }

  /** Either a relation's column, or a field of a row. */
  private Value field(DereferenceExpression node, Scope scope) {
    String field = name(node.getField().orElseThrow(Opaque::new));
    if (!(node.getBase() instanceof Identifier identifier)) {
      return value(node.getBase(), scope).asFragile();
    }
    String base = name(identifier);
    List<Column> rows = scope.all().filter(column -> base.equals(column.name)).toList();
    Value value =
        anyOf(
            concat(
                scope
                    .all()
                    .filter(column -> base.equals(column.relation) && field.equals(column.name))
                    .toList(),
                rows),
            scope);
    return rows.isEmpty() ? value : value.asFragile();
  }

  /** It reads all that the name could mean, and is what the innermost scope has under it. */
  private static Value anyOf(List<Column> candidates, Scope scope) {
    require(!candidates.isEmpty());
    Value first = candidates.get(0).value;
    boolean sure =
        candidates.size() == 1
            || (scope.columns.contains(candidates.get(0))
                && !scope.columns.contains(candidates.get(1)));
    Value all = Value.of(values(candidates));
    return sure ? new Value(all.reads, first.copy, first.member, all.fragile) : all;
  }

  private static Value only(List<Column> columns, String name) {
    List<Column> found = columns.stream().filter(column -> name.equals(column.name)).toList();
    require(found.size() == 1);
    return found.get(0).value;
  }

  private static List<Column> renamed(
      List<Column> columns, @Nullable String relation, @Nullable List<String> names) {
    require(names == null || names.size() == columns.size());
    return IntStream.range(0, columns.size())
        .mapToObj(
            i ->
                new Column(
                    relation,
                    names == null ? columns.get(i).name : names.get(i),
                    columns.get(i).value))
        .toList();
  }

  private static List<Value> values(List<Column> columns) {
    return columns.stream().map(Column::value).toList();
  }

  private static List<Column> concat(List<Column> first, List<Column> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static List<String> names(List<Identifier> identifiers) {
    return identifiers.stream().map(Tracer::name).toList();
  }

  /** Trino compares names without their case, and beyond ASCII in more than one way. */
  private static String name(Identifier identifier) {
    require(CharMatcher.ascii().matchesAllOf(identifier.getValue()));
    return Ascii.toLowerCase(identifier.getValue());
  }

  private static void require(boolean understood) {
    if (!understood) {
      throw new Opaque();
    }
  }
}
