package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rules;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.schema.HiddenTables;
import java.sql.SQLException;
import java.util.List;

/**
 * The tables that a client of the query engine may make. It chooses their names and those of their
 * columns after whatever it has read, and the catalog has no labels. So only it finds them listed,
 * and their floor is the label that it had.
 */
public final class OwnTables {
  public static final String PREFIX = "own_";

  private static final String END = "_*";

  private OwnTables() {}

  /** The destination by which a policy grants a client such tables. */
  public static String entryOf(String client) {
    return PREFIX + client + END;
  }

  static void change(Session session, String changes, Label label) throws SQLException {
    Database database = session.database();
    database.highWater(database.schema()).noteMeanings(session.own(), label.anonymous());
    session
        .own()
        .call(
            connection ->
                Queries.run(
                    connection,
                    "SELECT pmesh.change_own(?::jsonb, ?)",
                    changes,
                    StoredLabel.text(label)));
  }

  /** Call before a statement is described, which tells the names of its tables' columns. */
  static void checkNames(Readers readers, Plan plan) {
    for (Table table : plan.footprint().relations()) {
      Label named = table.floor().label();
      if (table.name().startsWith(PREFIX) && !Label.PUBLIC.covers(named)) {
        Policy policy = readers.gate().policy();
        if (ofOthersThan(readers.last().name(), policy)
            .hides(Relation.DEFAULT_SCHEMA, table.name())) {
          readers.gain(Whose.nobodys(policy, named), table.name());
        }
      }
    }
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
