package dev.pmesh.query.session;

import com.google.common.base.Ascii;
import dev.pmesh.jdbc.internal.guard.OwnTables;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * CREATE TABLE, CREATE INDEX or DROP TABLE for one of a client's own tables, as the database's
 * {@code pmesh.change_own} takes it. The policy grants those by listing {@code own_CLIENT_*}.
 *
 * @param lenient whether it has IF EXISTS or IF NOT EXISTS
 * @param key the columns of the primary key, or of the index
 */
record Definition(
    String action, String table, boolean lenient, List<Column> columns, List<String> key) {
  private static final Set<String> CONSTRAINTS =
      Set.of(
          "not",
          "null",
          "primary",
          "default",
          "check",
          "references",
          "unique",
          "generated",
          "collate",
          "constraint");

  record Column(String name, String type, boolean required) {}

  /** Whether a statement is of this kind, for any client's table. */
  static boolean is(Tokens tokens) {
    int at = namePlace(tokens);
    return tokens.get(at).isName()
        && tokens.name(at).startsWith(OwnTables.PREFIX)
        && tokens.find(new Span(0, tokens.size()), "as") == tokens.size();
  }

  private static int namePlace(Tokens tokens) {
    int at = -1;
    if (tokens.is(0, "create", "index")) {
      at = tokens.find(new Span(0, tokens.size()), "on") + 1;
    } else if (tokens.is(0, "create", "table") || tokens.is(0, "drop", "table")) {
      at = tokens.skip(tokens.skip(2, "if", "not", "exists"), "if", "exists");
    }
    return tokens.get(at).text().equals("public") && tokens.is(at + 1, ".") ? at + 2 : at;
  }

  static Definition of(Tokens tokens) {
    int at = namePlace(tokens);
    String action = Ascii.toUpperCase(tokens.text(new Span(0, 2)));
    Definition read =
        new Definition(
            action, tokens.name(at), tokens.is(2, "if"), new ArrayList<>(), new ArrayList<>());
    if (tokens.is(0, "create", "index")) {
      read.key.addAll(tokens.names(++at));
    } else if (tokens.is(0, "create")) {
      tokens.split(tokens.inside(++at)).forEach(part -> read.add(tokens, part));
    }
    requireEnd(tokens.partner(at) + 1, tokens.size());
    return read;
  }

  private void add(Tokens tokens, Span part) {
    int at = part.from();
    if (tokens.is(at, "primary", "key") && key.isEmpty()) {
      key.addAll(tokens.names(at + 2));
      requireEnd(tokens.partner(at + 2) + 1, part.to());
      return;
    }
    String name = tokens.name(at);
    int end = CONSTRAINTS.stream().mapToInt(word -> tokens.find(part, word)).min().orElseThrow();
    at = tokens.skip(tokens.skip(end, "null"), "not", "null");
    columns.add(
        new Column(name, tokens.text(new Span(part.from() + 1, end)), tokens.is(end, "not")));
    if (tokens.is(at, "primary", "key") && key.isEmpty()) {
      key.add(name);
      at = tokens.skip(at + 2, "not", "null");
    }
    requireEnd(at, part.to());
  }

  private static void requireEnd(int at, int end) {
    if (at != end) {
      throw UntraceableException.unsupported(
          "a table of your own with more than types, NOT NULL, a primary key and plain indexes");
    }
  }

  void requireOwnedBy(String client, Policy policy) throws SQLException {
    String entry = OwnTables.entryOf(client);
    if (!policy.rules().entryFor(table).equals(Optional.of(entry))) {
      throw new SQLException(
          "%s may create and drop only the tables %s, once the policy lists that as a destination"
              .formatted(client, entry),
          "42501");
    }
  }
}
