package dev.pmesh.sql.trace;

import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import java.util.List;
import java.util.stream.Stream;

/** Binds MERGE, with the parts that it shares with other {@link Writes}. */
final class Merge {
  private final Queries queries;
  private final Tokens tokens;
  private final Scope outer;
  private final Writes parts;
  private final Target target;
  private final TableUse use;
  private final int end;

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
    parts.returning(end, both);
    return parts.outputs();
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
    } else if (tokens.is(verb, "insert")) {
      Target here = new Target(target.table(), target.alias(), verb + 1);
      var rows = InsertedRows.bind(queries, scope, here, span.to(), new ColumnValues(tokens));
      queries.trace.changes.add(new Change(target.table(), Kind.INSERT, rows.columns()));
    } else if (tokens.is(verb, "delete") && verb + 1 == span.to()) {
      queries.trace.changes.add(new Change(target.table(), Kind.DELETE, List.of()));
    } else if (tokens.expect(verb, "do", "nothing") != span.to()) {
      throw tokens.errorAt(verb + 2);
    }
  }
}
