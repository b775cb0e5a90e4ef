package dev.pmesh.sql.trace;

import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds a MERGE, and a statement with writes inside its WITH clause. */
record Compound(Queries queries, Tokens tokens) {
  Compound(Queries queries) {
    this(queries, queries.outline.template().tokens());
  }

  boolean isOne() {
    return tokens.is(tokens.afterWith(), "merge") || innerWrites() > 0;
  }

  private long innerWrites() {
    return items().stream().filter(item -> writesAt(body(item).from())).count();
  }

  private boolean writesAt(int at) {
    return Writes.kindAt(tokens, at) != null || tokens.is(at, "merge");
  }

  /** Gives the names of the result's columns. */
  List<String> bind() {
    if (tokens.is(0, "with", "recursive")) {
      throw UntraceableException.unsupported("WITH RECURSIVE with a write inside it, or a MERGE,");
    }
    boolean moves = moves();
    if ((innerWrites() + (writesAt(tokens.afterWith()) ? 1 : 0) > 1 && !moves)
        || count("do", "update") > 0) {
      queries.trace.ranges.untie();
    }
    Template template = queries.outline.template();
    Scope scope = Scope.empty().with(new Namespace());
    List<Writes> writes = new ArrayList<>();
    List<String> names = List.of();
    for (Span item : items()) {
      int at = item.from() + 1;
      List<String> given = List.of();
      if (tokens.is(at, "(")) {
        given = tokens.names(at);
        tokens.split(tokens.inside(at)).forEach(name -> template.quote(name.from()));
        at = tokens.partner(at) + 1;
      }
      at = tokens.skip(tokens.skip(tokens.expect(at, "as"), "not"), "materialized");
      if (!tokens.inside(at).equals(body(item))) {
        throw tokens.errorAt(tokens.partner(at) + 1);
      }
      template.quote(item.from());
      names = Queries.renamed(part(body(item), scope, writes), given);
      scope.define(tokens.name(item.from()), names);
    }
    List<String> outputs = part(new Span(tokens.afterWith(), tokens.size()), scope, writes);
    if (moves) {
      writes.get(1).copyFrom(writes.get(0), names);
    }
    return outputs;
  }

  /**
   * Whether it only inserts what it deletes, with no join, subquery or window that could mix the
   * rows.
   */
  private boolean moves() {
    List<Span> items = items();
    int from = tokens.find(new Span(tokens.afterWith(), tokens.size()), "from");
    return items.size() == 1
        && tokens.is(body(items.get(0)).from(), "delete")
        && tokens.is(tokens.afterWith(), "insert")
        && tokens.get(from + 1).text().equals(tokens.get(1).text())
        && count("select") == 1
        && count("table") + count("using") + count(")", "over") == 0;
  }

  private long count(String... phrase) {
    return IntStream.range(0, tokens.size()).filter(at -> tokens.is(at, phrase)).count();
  }

  private List<Span> items() {
    int end = Math.min(tokens.afterWith(), tokens.size());
    return end == 0 ? List.of() : tokens.split(new Span(1, end));
  }

  private Span body(Span item) {
    return new Span(tokens.partner(item.to() - 1) + 1, item.to() - 1);
  }

  private List<String> part(Span span, Scope scope, List<Writes> bound) {
    if (tokens.is(span.from(), "merge")) {
      return new Merge(queries, scope, span).bind();
    } else if (Writes.kindAt(tokens, span.from()) == null) {
      return queries.bind(queries.outline.parse("", span, "").query(), scope);
    }
    Writes writes = new Writes(queries, scope, span.to());
    var unused = writes.bind(span.from());
    bound.add(writes);
    return writes.outputs();
  }
}
