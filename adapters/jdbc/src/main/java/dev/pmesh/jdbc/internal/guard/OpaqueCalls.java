package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Access;
import java.sql.SQLException;

/**
 * Finds calls that may give data from outside the tables, such as the text of other statements. No
 * lock shows those, so this follows every name through the definitions in the catalog.
 *
 * <p>A function is opaque if it runs SQL that it builds, or if its body is not SQL, its result can
 * hold text, and the catalog says that it reads state: it is volatile, or stable and bound to its
 * process. {@link Untraced} itself follows {@code set_config}.
 */
final class OpaqueCalls {
  /**
   * A name that is no plain word is sought by its first word. Operators, casts and types run code
   * with no name in the text, so all of theirs counts. The built-in views of information_schema
   * show only the schema.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE odd(name, word) AS MATERIALIZED (
        SELECT name, coalesce(substring(lower(name) FROM '[a-z0-9_]+'), '')
        FROM (SELECT proname FROM pg_proc WHERE oid >= 16384
          UNION SELECT relname FROM pg_class WHERE oid >= 16384) own(name)
        WHERE name !~ '^[a-z0-9_]+$'),
      reached(word) AS (
        SELECT regexp_split_to_table(lower(concat_ws(' ', '', ?::text, (
          SELECT string_agg(code, ' ') FROM (
            SELECT concat_ws(' ', oprcode, oprrest, oprjoin) FROM pg_operator WHERE oid >= 16384
            UNION ALL SELECT castfunc::regproc::text FROM pg_cast WHERE oid >= 16384
            UNION ALL SELECT amproc::text FROM pg_amproc WHERE oid >= 16384
            UNION ALL SELECT concat_ws(' ', rngcanonical, rngsubdiff) FROM pg_range
            UNION ALL SELECT pmesh.names_in_tree(conbin::text) FROM pg_constraint WHERE contypid >= 16384
            UNION ALL SELECT pmesh.names_in_tree(typdefaultbin::text) FROM pg_type
            WHERE oid >= 16384 AND typdefaultbin IS NOT NULL) unnamed(code)))
          COLLATE "C"), '[^a-z0-9_]+')::name
        UNION
        SELECT next FROM reached, LATERAL (
          SELECT name FROM odd WHERE odd.word = reached.word
          UNION ALL
          SELECT regexp_split_to_table(lower(body COLLATE "C"), '[^a-z0-9_]+')::name FROM (
            SELECT pg_get_functiondef(oid) FROM pg_proc
            WHERE proname = word AND oid >= 16384 AND prokind <> 'a'
              AND pronamespace <> 'pmesh'::regnamespace
            UNION ALL
            SELECT pg_aggregate::text
            FROM pg_proc JOIN pg_aggregate ON aggfnoid = oid WHERE proname = word AND oid >= 16384
            UNION ALL
            SELECT pmesh.names_in_tree(tree) FROM pg_class c, LATERAL (
              SELECT concat(ev_qual, ev_action) FROM pg_rewrite WHERE ev_class = c.oid
              UNION ALL SELECT adbin::text FROM pg_attrdef WHERE adrelid = c.oid
              UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = c.oid
              UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = c.oid
              UNION ALL SELECT partexprs::text FROM pg_partitioned_table WHERE partrelid = c.oid
              UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = c.oid
              UNION ALL SELECT stxexprs::text FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxnamespace <> 'pmesh'::regnamespace
              UNION ALL SELECT concat(':funcid ', tgfoid, ' ', tgqual) FROM pg_trigger
              WHERE tgrelid = c.oid AND NOT tgisinternal
              UNION ALL SELECT concat(':relid ', inhrelid) FROM pg_inherits WHERE inhparent = c.oid
            ) trees(tree)
            WHERE relname = word AND relnamespace <> 'pmesh'::regnamespace
              AND (c.oid >= 16384 OR relnamespace = 'pg_catalog'::regnamespace)
          ) definitions(body)) found(next))
      SELECT 1 FROM pg_proc p
      JOIN pg_language l ON l.oid = prolang JOIN pg_type t ON t.oid = prorettype
      WHERE proname = ANY (ARRAY(SELECT word FROM reached)) AND pronamespace <> 'pmesh'::regnamespace
        AND CASE lanname
          WHEN 'sql' THEN false
          WHEN 'plpgsql' THEN prosrc ~* '[[:<:]]execute[[:>:]]'
          ELSE (provolatile = 'v' OR provolatile = 's' AND proparallel <> 's')
            AND typcategory NOT IN ('B', 'D', 'N', 'T') AND typname NOT IN ('void', 'uuid')
            AND proname <> 'set_config' END
      LIMIT 1""";

  private OpaqueCalls() {}

  /** Takes a statement's text, with the names of the tables that it wrote, also by a cascade. */
  static boolean mayBeReachedFrom(String text, Access transaction) throws SQLException {
    // The planner overrates a recursive query, and would spend long compiling it.
    transaction.run("SELECT set_config('jit', 'off', true)");
    return !transaction.run(QUERY, text).isEmpty();
  }
}
