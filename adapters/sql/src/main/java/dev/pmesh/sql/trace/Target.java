package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;

/**
 * The table that a statement writes.
 *
 * @param end the token after its name and alias
 */
record Target(Relation table, String alias, int end) {
  static Target read(Queries queries, int from, boolean needsAs) {
    Template template = queries.outline.template();
    Tokens tokens = template.tokens();
    if (tokens.is(from, "only")) {
      throw UntraceableException.unsupported("ONLY");
    }
    Relation table = queries.trace.relation(tokens.dotted(from));
    if (table.unwritable() != null) {
      throw UntraceableException.unsupported(
          "writing " + table.displayName() + " (" + table.unwritable() + ")");
    }
    int at = tokens.afterDotted(from);
    String alias = table.name();
    if (tokens.is(at, "as")) {
      alias = tokens.name(at + 1);
      at += 2;
    } else if (!needsAs
        && tokens.get(at).isName()
        && !Vocabulary.isReserved(tokens.get(at))
        && !tokens.is(at, "set")) {
      alias = tokens.name(at++);
    }
    template.replace(new Span(from, at), table.sqlName() + " AS " + Sql.quote(alias));
    return new Target(table, alias, at);
  }

  Column column(String name) {
    return table.columns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(() -> UntraceableException.unknownColumn(table.displayName() + "." + name));
  }
}
