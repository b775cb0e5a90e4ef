package dev.pmesh.sql.trace;

import com.google.common.collect.Sets;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds MERGE, with the parts that it shares with other {@link Writes}. */
final class Merge {
  private final Queries queries;
  private final Tokens tokens;
  private final Scope outer;
  private final Writes parts;
  private final Target target;
  private final TableUse use;
  private final int end;

  /** A column of the source that one of the target has in each row that is written. */
  private record Copy(Origin source, String column) {}

  /** Null until an action that gives values is bound. */
  private @Nullable Set<Copy> copies;

  private Set<Copy> matched = Set.of();

  /** Takes the whole statement. */
  Merge(Queries queries, Scope outer, Span span) {
    this.queries = queries;
    this.tokens = queries.outline.template().tokens();
    this.outer = outer;
    this.parts = new Writes(queries, outer, span.to());
    this.target = Target.read(queries, tokens.expect(span.from(), "merge", "into"), false);
    this.use = queries.trace.use(target.table(), target.alias(), true);
    this.end = tokens.find(span, "returning");
  }

  /** Gives the names of the columns that it returns. */
  List<String> bind() {
    int from = tokens.expect(target.end(), "using");
    int when = nextWhen(from);
    int on = when;
    // A join in the source has conditions of its own.
    for (int at = from; at < when; at = tokens.find(new Span(at + 1, when), "on")) {
      on = at;
    }
    Span condition = new Span(tokens.expect(on, "on"), when);
    Namespace source =
        new From(queries, outer).bind(parts.parse("SELECT 1 FROM ", new Span(from, on)).getFrom());
    Scope both = outer.with(new Namespace().add(source).add(Writes.namespace(target, use)));
    queries.expressions.bind(parts.expression(condition), both, Clause.JOIN);
    matched = equalities(condition, both);
    do {
      int next = nextWhen(tokens.expect(when, "when"));
      if (tokens.is(when + 1, "matched")) {
        action(new Span(when + 2, next), both);
      } else if (tokens.is(when + 3, "by", "source")) {
        action(new Span(when + 5, next), outer.with(Writes.namespace(target, use)));
      } else {
        action(new Span(tokens.skip(when + 3, "by", "target"), next), outer.with(source));
      }
      when = next;
    } while (when < end);
    if (copies != null) {
      copies.forEach(copy -> queries.trace.ranges.copy(copy.source, copy.column));
    }
    parts.returning(end, both);
    return parts.outputs();
  }

  private Set<Copy> equalities(Span condition, Scope scope) {
    Set<Copy> found = new HashSet<>();
    for (Span one : tokens.conjuncts(condition)) {
      int equals = tokens.find(one, "=");
      Origin left = origin(new Span(one.from(), equals), scope);
      Origin right = origin(new Span(equals + 1, one.to()), scope);
      if (left != null
          && right != null
          && queries.trace.ranges.mergeAlike(left.column(), right.column())
          && left.use().equals(use) != right.use().equals(use)) {
        boolean ownFirst = left.use().equals(use);
        found.add(new Copy(ownFirst ? right : left, (ownFirst ? left : right).column().name()));
      }
    }
    return found;
  }

  private Set<Copy> inserted(Span action, List<String> columns, Scope scope) {
    Set<Copy> found = new HashSet<>();
    int open = tokens.find(action, "values", "(") + 1;
    List<Span> values = open < action.to() ? tokens.split(tokens.inside(open)) : List.of();
    for (int i = 0; i < Math.min(values.size(), columns.size()); i++) {
      Origin source = origin(values.get(i), scope);
      if (source != null) {
        found.add(new Copy(source, columns.get(i)));
      }
    }
    return found;
  }

  /** Null unless it names a table's column and its alias. */
  private @Nullable Origin origin(Span name, Scope scope) {
    int at = name.from();
    Field field =
        at + 3 == name.to()
                && tokens.get(at).isName()
                && tokens.is(at + 1, ".")
                && tokens.get(at + 2).isName()
            ? scope.findField(tokens.dotted(at))
            : null;
    return field == null ? null : field.compared();
  }

  private void gives(Set<Copy> each) {
    copies = copies == null ? each : Set.copyOf(Sets.intersection(copies, each));
  }

  private int nextWhen(int from) {
    return first(new Span(from, end), "when matched", "when not matched");
  }

  private int first(Span span, String... phrases) {
    return Stream.of(phrases)
        .mapToInt(phrase -> tokens.find(span, phrase.split(" ", -1)))
        .min()
        .orElseThrow();
  }

  /** Binds a condition, if there is one, and what follows THEN. */
  private void action(Span span, Scope scope) {
    int then = first(span, "then update set", "then delete", "then insert", "then do nothing");
    if (then > span.from()) {
      Span condition = new Span(tokens.expect(span.from(), "and"), then);
      queries.expressions.bind(parts.expression(condition), scope, Clause.WHERE);
    }
    int verb = tokens.expect(then, "then");
    if (tokens.is(verb, "update")) {
      parts.assignments(target, use, new Span(verb + 2, span.to()), scope);
      gives(matched);
    } else if (tokens.is(verb, "insert")) {
      Target here = new Target(target.table(), target.alias(), verb + 1);
      var rows = InsertedRows.bind(queries, scope, here, span.to(), new ColumnValues(tokens));
      queries.trace.changes.add(new Change(target.table(), Kind.INSERT, rows.columns()));
      gives(inserted(new Span(verb, span.to()), rows.columns(), scope));
    } else if (tokens.is(verb, "delete") && verb + 1 == span.to()) {
      queries.trace.changes.add(new Change(target.table(), Kind.DELETE, List.of()));
    } else if (tokens.expect(verb, "do", "nothing") != span.to()) {
      throw tokens.errorAt(verb + 2);
    }
  }
}
