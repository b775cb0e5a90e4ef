package dev.pmesh.sql.trace;

import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Finds out whether each row of a result is one group, and which rows count in its figures. */
final class Groups {
  /** Any other aggregate may give one row's value. */
  private static final Set<String> TOTALS = Vocabulary.words("count sum avg");

  private record Call(Leaf leaf, boolean outermost) {}

  private final List<Call> calls = new ArrayList<>();

  /** Call for each function that {@linkplain Outline#maySumUp may sum up}. */
  void note(Leaf function, boolean outermost) {
    calls.add(new Call(function, outermost));
  }

  /** Call once the outermost query, which has so many columns, has been bound. */
  void settle(Outline.Parsed parsed, int columns, Queries queries) {
    Template template = queries.outline.template();
    if (!(Lineage.body(parsed.query()) instanceof SqlSelect select)
        || (select.getGroup() == null && calls.stream().noneMatch(Groups::isAggregate))
        || columns == 0
        || parsed.selectListEnd() <= 0
        || columns + (calls.size() + arms(template.tokens()) + 1L) * queries.trace.uses.size()
            > Limits.COLUMNS / 2
        || queries.outline.advancesSequence()
        || queries.outline.advisory()
        || mixesRows(template.tokens())) {
      return;
    }
    List<Leaf> totals =
        calls.stream().filter(call -> isTotal(call, queries.outline)).map(Call::leaf).toList();
    boolean counts =
        select.getGroup() == null && totals.stream().allMatch(call -> call.last().equals("count"));
    Set<Integer> nested =
        queries.trace.lineage.settleGrouped(
            queries,
            totals.size() < calls.size()
                ? Scan.Place.GROUPED
                : counts ? Scan.Place.COUNTED : Scan.Place.SUMMED,
            calls.stream().allMatch(Call::outermost));
    boolean keyed = isKeyed(select.getGroup());
    BiFunction<Scan, String, String> screened =
        (scan, column) ->
            nested.contains(scan.index())
                ? scan.handedUp()
                : scan.alias() + "." + Sql.quote(column);
    template.append(
        parsed.selectListEnd() - 1,
        (rewrite, out) ->
            rewrite
                .ofGroups(
                    () -> new Rewrite.Grouping(keyed, counts(totals, template, rewrite), screened))
                .forEach(column -> out.add(", ").add(column)));
  }

  private static boolean isAggregate(Call call) {
    return call.outermost && Vocabulary.AGGREGATES.contains(call.leaf.last());
  }

  private static boolean isTotal(Call call, Outline outline) {
    String name = call.leaf.last();
    return call.outermost
        && TOTALS.contains(name)
        && Arms.canBeTold(outline.template().tokens(), call.leaf.span().to())
        && outline.pureFunctions().stream().noneMatch(own -> ("." + own).endsWith("." + name));
  }

  private static boolean mixesRows(Tokens tokens) {
    return IntStream.range(0, tokens.size())
        .anyMatch(at -> tokens.is(at, ")", "over") || tokens.is(at, "select", "distinct"));
  }

  private static boolean isKeyed(@Nullable SqlNodeList group) {
    return group != null
        && !group.isEmpty()
        && group.stream()
            .noneMatch(item -> item instanceof SqlNodeList || item.isA(KeyGrouping.GROUPINGS));
  }

  private static List<Sql> counts(List<Leaf> totals, Template template, Rewrite rewrite) {
    Set<Sql> all = new LinkedHashSet<>();
    for (Leaf total : totals) {
      Tokens tokens = template.tokens();
      Span inside = tokens.inside(total.span().to());
      int from = tokens.skip(tokens.skip(inside.from(), "distinct"), "all");
      Span value = new Span(from, tokens.find(inside, "order", "by"));
      Sql adds = counts(total, value, template, rewrite);
      all.add(adds);
      for (Sql arm : new Arms(template, rewrite).in(value)) {
        all.add(Sql.concat("CASE WHEN ", adds, " THEN ", arm, " END"));
      }
    }
    return List.copyOf(all);
  }

  /** No fewer than the totals have. */
  private static long arms(Tokens tokens) {
    return IntStream.range(0, tokens.size()).filter(at -> Arms.beginsResult(tokens, at)).count();
  }

  /** The condition under which a row adds to a total. */
  private static Sql counts(Leaf total, Span value, Template template, Rewrite rewrite) {
    Tokens tokens = template.tokens();
    Span inside = tokens.inside(total.span().to());
    boolean filtered = tokens.is(inside.to() + 1, "filter", "(", "where");
    Sql.Builder out = Sql.builder();
    if (filtered) {
      Span filter = tokens.inside(inside.to() + 2);
      template.print(new Span(filter.from() + 1, filter.to()), rewrite, out.add("CASE WHEN "));
      out.add(" THEN ");
    }
    if (value.isEmpty() || tokens.is(value.from(), "*")) {
      out.add("true");
    } else {
      boolean count = total.last().equals("count");
      template.print(value, rewrite, out.add(count ? "pg_catalog.num_nonnulls(" : "("));
      out.add(") <> '0'");
    }
    return out.add(filtered ? " END" : "").build();
  }
}
