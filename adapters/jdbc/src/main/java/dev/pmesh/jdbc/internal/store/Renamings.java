package dev.pmesh.jdbc.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The control plane's record of what a database's tables and columns have been called. A backup
 * from before a renaming has only the old name, for which the policy may no longer have a source.
 */
public record Renamings(Registry registry, String database) {
  private static final String ALL =
      """
      SELECT t.key, coalesce(pmesh.name_of(rel), names[1]),
        ARRAY(SELECT jsonb_object_keys(columns)), aliases
      FROM pmesh.tables t, LATERAL (
        SELECT array_agg(alias) FROM (
          SELECT ARRAY['', unnest(names)] WHERE cardinality(names) > 1
          UNION ALL SELECT ARRAY[c.key, name #>> '{}']
          FROM jsonb_each(columns) c, jsonb_array_elements(c.value) name
          WHERE jsonb_typeof(name) = 'string' AND jsonb_path_exists(c.value,
            '$[*] ? (@.type() == "string" && @ != $own)', jsonb_build_object('own', c.key))
        ) found (alias)) renamed (aliases)
      WHERE aliases IS NOT NULL""";

  /**
   * One of several names.
   *
   * @param table its key
   * @param column empty for a name of the table itself
   */
  record Alias(String table, String column, String name) {
    private String tableName() {
      return column.isEmpty() ? name : firstName(table);
    }

    /** How the encodings of a table's aliases begin. */
    static String prefixOf(String table) {
      return URLEncoder.encode(table, UTF_8) + "/";
    }

    String encode() {
      return Stream.of(table, column, name)
          .map(part -> URLEncoder.encode(part, UTF_8))
          .collect(Collectors.joining("/"));
    }

    static Alias decode(String text) {
      List<String> parts =
          Splitter.on('/').splitToStream(text).map(part -> URLDecoder.decode(part, UTF_8)).toList();
      return new Alias(parts.get(0), parts.get(1), parts.get(2));
    }
  }

  /** The key says it all. It is kept as a label, since only those can be listed. */
  void register(Alias alias) {
    registry.raise(prefix() + alias.encode(), Label.PUBLIC);
  }

  /** The tables of a database that were renamed, or whose columns were. */
  static List<Naming> in(Access access) throws SQLException {
    return access.list(
        ALL,
        row -> {
          String key = row.getString(1);
          return new Naming(
              key,
              row.getString(2),
              Table.strings(row.getArray(3)),
              Table.pairs(row.getArray(4)).stream()
                  .map(pair -> new Alias(key, pair.get(0), pair.get(1)))
                  .toList());
        });
  }

  /**
   * Gives the database all that the control plane knows, for tables that it has or enrols later.
   */
  public void recall(Access access) throws SQLException {
    send(access, registered(""));
  }

  /** The same for the tables that have had one of some names. */
  public void recall(Access access, Set<String> names) throws SQLException {
    List<Alias> all = registered("");
    Set<String> tables =
        all.stream()
            .filter(alias -> names.contains(alias.tableName()))
            .map(Alias::table)
            .collect(Collectors.toSet());
    send(access, all.stream().filter(alias -> tables.contains(alias.table())).toList());
  }

  /** Labels by table key, and again under each other name that those tables have had. */
  Map<String, Label> underAllNames(Map<String, Label> labels) {
    Map<String, Label> all = new TreeMap<>(labels);
    for (Alias alias : registered("")) {
      Label label = labels.get(alias.table());
      if (label != null && alias.column().isEmpty()) {
        all.merge(alias.name(), label, Label::join);
      }
    }
    return all;
  }

  /** A key is a table's first name, with a + for each earlier table that had it. */
  static String firstName(String key) {
    return CharMatcher.is('+').trimTrailingFrom(key);
  }

  private static void send(Access access, List<Alias> known) throws SQLException {
    if (!known.isEmpty()) {
      access.run(
          "SELECT pmesh.recall(?::text[], ?::text[], ?::text[])",
          each(known, Alias::table),
          each(known, Alias::column),
          each(known, Alias::name));
    }
  }

  private static String[] each(List<Alias> aliases, Function<Alias, String> part) {
    return aliases.stream().map(part).toArray(String[]::new);
  }

  List<Alias> registered(String under) {
    return registry.labels(prefix() + under).keySet().stream()
        .map(key -> Alias.decode(key.substring(prefix().length())))
        .toList();
  }

  private String prefix() {
    return "sql/" + database + "/names/";
  }
}
