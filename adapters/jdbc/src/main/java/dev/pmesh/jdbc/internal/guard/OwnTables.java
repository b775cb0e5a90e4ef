package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rules;
import dev.pmesh.sql.schema.HiddenTables;
import java.util.List;

/**
 * The tables that a client of the query engine may make. It chooses their names and those of their
 * columns after whatever it has read, and the catalog has no labels. So only it finds them listed.
 */
public final class OwnTables {
  public static final String PREFIX = "own_";

  private static final String END = "_*";

  private OwnTables() {}

  /** The destination by which a policy grants a client such tables. */
  public static String entryOf(String client) {
    return PREFIX + client + END;
  }

  static HiddenTables ofOthersThan(String reader, Policy policy) {
    Rules rules = policy.rules();
    List<String> others =
        rules.destinations().names().stream()
            .filter(entry -> entry.startsWith(PREFIX) && entry.endsWith(END))
            .filter(entry -> entry.length() > entryOf("").length())
            .map(entry -> entry.substring(PREFIX.length(), entry.length() - END.length()))
            .filter(client -> !client.equals(reader) && rules.entryFor(client).isPresent())
            .map(OwnTables::prefixOf)
            .toList();
    boolean hasOwn = rules.destinations().find(entryOf(reader)).isPresent();
    return others.isEmpty()
        ? HiddenTables.NONE
        : new HiddenTables(others, hasOwn ? prefixOf(reader) : "");
  }

  private static String prefixOf(String client) {
    return PREFIX + client + "_";
  }
}
