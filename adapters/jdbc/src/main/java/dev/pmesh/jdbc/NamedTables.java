package dev.pmesh.jdbc;

import dev.pmesh.enforcer.Trial;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Lexer;
import dev.pmesh.sql.syntax.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a statement reads and writes, as far as its words tell. A trial asks the server nothing, so
 * this sees through no view or function, and gives a column to each table that has one of its name.
 *
 * @param read the label of each table and column, by its name in the policy
 * @param written all that each table's sources say of it
 */
record NamedTables(Map<String, Label> read, Map<String, Label> written, List<String> unsourced) {
  private static final Set<String> VERBS =
      Set.of("select", "insert", "update", "delete", "merge", "with", "(");
  private static final Set<String> AFTER_FROM =
      Set.of("where", "group", "order", "having", "limit", "union", "returning", "select", "set");

  static NamedTables of(String sql, Policy policy, Qualifier database) {
    var tables = new NamedTables(new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
    try {
      Lexer lexer = new Lexer(sql, Lexer.Dialect.JDBC);
      for (var one = lexer.nextStatement(); !one.isEmpty(); one = lexer.nextStatement()) {
        if (VERBS.stream().anyMatch(one.get(0)::is)) {
          tables.add(new Words(one), policy, database);
        }
      }
    } catch (UntraceableException unreadable) {
      // The server has its own say on that.
    }
    return tables;
  }

  void tell(Trial trial) {
    unsourced.forEach(table -> trial.untraced(table, AuditEvent.NO_SOURCE));
    read.forEach(trial::read);
    written.forEach(trial::stored);
  }

  private void add(Words words, Policy policy, Qualifier database) {
    for (String table : words.read) {
      String name = database.name(table);
      policy
          .source(name)
          .ifPresentOrElse(label -> read.put(name, label), () -> unsourced.add(table));
      columns(policy, database, table)
          .forEach(
              (column, label) -> {
                if (words.star || words.names.contains(column)) {
                  read.put(name + "." + column, label);
                }
              });
    }
    for (String table : words.written) {
      Label whole = policy.source(database.name(table)).orElse(Label.PUBLIC);
      written.put(
          database.name(table),
          whole.join(Label.joinAll(columns(policy, database, table).values())));
    }
  }

  private static Map<String, Label> columns(Policy policy, Qualifier database, String table) {
    Map<String, Label> labels = new LinkedHashMap<>();
    for (String source : policy.rules().sources().names()) {
      String bare = Qualifier.bare(source);
      if (bare.startsWith(table + ".")) {
        policy
            .source(database.name(bare))
            .ifPresent(label -> labels.put(bare.substring(table.length() + 1), label));
      }
    }
    return labels;
  }

  /** The names in one statement, by where they stand. */
  private static final class Words {
    private enum Clause {
      NONE,
      QUERY,
      FROM
    }

    final Set<String> read = new LinkedHashSet<>();
    final Set<String> written = new LinkedHashSet<>();
    final Set<String> names = new HashSet<>();
    boolean star;

    private final List<Token> tokens;

    Words(List<Token> tokens) {
      this.tokens = tokens;
      Set<String> ofWith = new HashSet<>();
      Deque<Clause> outer = new ArrayDeque<>();
      Clause clause = Clause.NONE;
      boolean assigns = false;
      for (int at = 0; at < tokens.size(); at++) {
        Token token = tokens.get(at);
        if (token.is("(")) {
          outer.push(clause);
          clause = Clause.NONE;
        } else if (token.is(")") && !outer.isEmpty()) {
          clause = outer.pop();
        } else if (token.is("*")) {
          star |= is(at - 1, "select", ",", ".", "distinct", "returning");
        } else if (token.is("into") || (token.is("update") && !is(at - 1, "for", "do", "key"))) {
          table(at + 1, written);
          clause = Clause.QUERY;
        } else if (token.is("from") && is(at - 1, "delete")) {
          table(at + 1, written);
        } else if (token.is("join") || (token.is(",") && clause == Clause.FROM)) {
          table(at + 1, read);
        } else if (token.is("from") && clause != Clause.NONE && !is(at - 1, "distinct")) {
          table(at + 1, read);
          clause = Clause.FROM;
        } else if (AFTER_FROM.stream().anyMatch(token::is)) {
          clause = Clause.QUERY;
          assigns = token.is("set") || (assigns && !outer.isEmpty());
          if (token.is("returning") || token.is("set") || (token.is("where") && !is(0, "insert"))) {
            read.addAll(written);
          }
        } else if (token.isName() && is(at + 1, "as") && is(at + 2, "(")) {
          ofWith.add(token.text());
        } else if (token.isName()
            && !(assigns && is(at + 1, "="))
            && (written.isEmpty() || !isInserted(at))) {
          names.add(token.text());
        }
      }
      read.removeAll(ofWith);
    }

    /** Whether a name is in the list of columns that follows an INSERT's table. */
    private boolean isInserted(int at) {
      int open = at;
      while (is(open - 1, ",") && open > 2) {
        open -= 2;
      }
      return is(open - 1, "(") && (is(open - 3, "into") || is(open - 5, "into"));
    }

    private boolean is(int at, String... texts) {
      return at >= 0 && at < tokens.size() && List.of(texts).stream().anyMatch(tokens.get(at)::is);
    }

    @SuppressWarnings("ReferenceEquality") // Which of the two sets it is.
    private void table(int at, Set<String> into) {
      if (at >= tokens.size() || !tokens.get(at).isName() || is(at, "lateral")) {
        return;
      }
      boolean qualified = is(at + 1, ".") && at + 2 < tokens.size();
      String first = tokens.get(at).text();
      String name = qualified ? Relation.displayName(first, tokens.get(at + 2).text()) : first;
      boolean function = into == read && is(at + (qualified ? 3 : 1), "(");
      if (!function && !first.startsWith("pg_") && !first.equals("information_schema")) {
        into.add(name);
      }
    }
  }
}
