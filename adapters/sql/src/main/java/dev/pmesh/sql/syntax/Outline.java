package dev.pmesh.sql.syntax;

import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * A statement reduced to standard SQL of the same shape, for Calcite to parse.
 *
 * <p>Clauses, joins, subqueries, AND, OR, NOT, comparisons, IN and BETWEEN stay. Every name and
 * literal becomes a numbered identifier, a {@link Leaf}. Every other operator becomes {@code +},
 * and whatever is attached to one operand (a cast, a subscript, a window) becomes {@code *}. So
 * {@code j ->> 'k' = lower(n)::text} is parsed as {@code x0 + x1 = x2(x3) * x4}.
 */
public final class Outline {
  private static final SqlParser.Config PARSER =
      SqlParser.config()
          .withConformance(SqlConformanceEnum.LENIENT)
          .withUnquotedCasing(Casing.UNCHANGED);

  private final Template template;
  private final List<Leaf> leaves = new ArrayList<>();
  private final BitSet unbound = new BitSet();
  private final List<TypeName> customTypes = new ArrayList<>();
  private final Predicate<String> pure;
  private final List<String> pureFunctions = new ArrayList<>();
  final BitSet summaries = new BitSet();
  boolean advancesSequence;
  boolean locking;
  boolean skipsLocked;
  boolean advisory;
  boolean regroupsRows;

  /**
   * A parsed query.
   *
   * @param selectListEnd the token after the last outermost select list, or -1 if there is none
   */
  public record Parsed(SqlNode query, int selectListEnd) {}

  public Outline(Template template, Predicate<String> pure) {
    this.pure = pure;
    this.template = template;
  }

  /** Parses the tokens, with standard SQL before and after them that makes them a whole query. */
  public Parsed parse(String before, Span span, String after) {
    Sketch sketch = new Sketch(this, span);
    new Outliner(sketch).run();
    try {
      SqlNode query = SqlParser.create(before + sketch.text() + after, PARSER).parseStmt();
      return new Parsed(query, sketch.selectListEnd());
    } catch (SqlParseException e) {
      throw template
          .tokens()
          .errorAt(sketch.tokenOfLine(e.getPos() == null ? 0 : e.getPos().getLineNum()));
    }
  }

  public Template template() {
    return template;
  }

  public Leaf leaf(SqlNode node) {
    return leaves.get(index(node));
  }

  /** The leaf, which the caller answers for from now on. */
  public Leaf bind(SqlNode node) {
    unbound.clear(index(node));
    return leaf(node);
  }

  /** Refuses a statement with a name that nothing bound, so that none reaches the server unseen. */
  public void requireAllBound() {
    if (!unbound.isEmpty()) {
      throw UntraceableException.unsupported("this use of " + leaves.get(unbound.nextSetBit(0)));
    }
  }

  /** The types in casts that are not built in. */
  public List<TypeName> customTypes() {
    return customTypes;
  }

  public List<String> pureFunctions() {
    return pureFunctions;
  }

  /** The qualified SQL name of a function outside the vocabulary, which must be a pure one. */
  String pureFunction(List<String> parts) {
    String name = parts.get(parts.size() - 1);
    for (String schema :
        parts.size() == 1 ? List.of("pg_catalog", Relation.DEFAULT_SCHEMA) : parts.subList(0, 1)) {
      if (parts.size() <= 2 && pure.test(Relation.displayName(schema, name))) {
        pureFunctions.add(Relation.displayName(schema, name));
        return Sql.quote(schema) + "." + Sql.quote(name);
      }
    }
    throw UntraceableException.impure(String.join(".", parts));
  }

  public boolean advancesSequence() {
    return advancesSequence;
  }

  public boolean locking() {
    return locking;
  }

  public boolean advisory() {
    return advisory;
  }

  public boolean skipsLocked() {
    return skipsLocked;
  }

  /** Whether there is an aggregate, a window function, DISTINCT or a set-returning function. */
  public boolean regroupsRows() {
    return regroupsRows;
  }

  /** Whether it begins a limit, or calls what may be an aggregate or a window function. */
  public boolean maySumUp(Leaf leaf) {
    return summaries.get(leaf.span().from());
  }

  String add(Leaf leaf) {
    unbound.set(leaves.size(), leaf.role() == Leaf.Role.NAME || leaf.role() == Leaf.Role.STAR);
    leaves.add(leaf);
    return "x" + (leaves.size() - 1);
  }

  private static int index(SqlNode node) {
    if (node instanceof SqlIdentifier id && id.isSimple() && id.getSimple().startsWith("x")) {
      return Integer.parseInt(id.getSimple().substring(1));
    }
    throw UntraceableException.unsupported(node.getKind() + " in this place");
  }
}
