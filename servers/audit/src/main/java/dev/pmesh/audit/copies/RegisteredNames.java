package dev.pmesh.audit.copies;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.FlowCount;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the renamings that guards and enrolment have put in the registry. */
final class RegisteredNames {
  /** One part of a key, encoded as in a URL. */
  private static final String PART = "((?:[^/%]|%\\p{XDigit}{2})*+)";

  private static final Pattern KEY =
      Pattern.compile("sql/(.*)/names/" + PART + "/" + PART + "/" + PART);

  private static final Pattern TOKEN = Pattern.compile("sql/[^/]*/token");

  private record Table(String database, String key) {}

  private record Column(Table table, String name) {}

  private RegisteredNames() {}

  /** The counts by which a guard that reads those tables would tell the same. */
  static List<FlowCount> asCounts(Collection<String> keys) {
    SetMultimap<Table, String> tables = LinkedHashMultimap.create();
    SetMultimap<Column, String> columns = LinkedHashMultimap.create();
    for (String key : keys) {
      Matcher parts = KEY.matcher(key);
      if (parts.matches()) {
        Table table = new Table(parts.group(1), URLDecoder.decode(parts.group(2), UTF_8));
        String column = URLDecoder.decode(parts.group(3), UTF_8);
        String other = URLDecoder.decode(parts.group(4), UTF_8);
        // A table's key is its first name, with a + for each earlier table that had it.
        tables.put(table, CharMatcher.is('+').trimTrailingFrom(table.key()));
        if (column.isEmpty()) {
          tables.put(table, other);
        } else {
          columns.putAll(new Column(table, column), List.of(column, other));
        }
      }
    }
    List<FlowCount> counts = new ArrayList<>();
    tables.asMap().values().forEach(names -> counts.add(renamed(List.copyOf(names))));
    columns
        .asMap()
        .forEach(
            (column, names) ->
                counts.add(
                    renamed(
                        tables.get(column.table()).stream()
                            .flatMap(table -> names.stream().map(name -> table + "." + name))
                            .toList())));
    return counts;
  }

  /** No guard reads a database before the registry has its restore token. */
  static int databases(Collection<String> keys) {
    return (int) keys.stream().filter(TOKEN.asMatchPredicate()).count();
  }

  private static FlowCount renamed(List<String> names) {
    String first = names.get(0);
    return new FlowCount(first, names, first, Label.PUBLIC, FlowCount.Outcome.RENAMED, 1);
  }
}
