package dev.pmesh.sql.schema;

import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The system catalogs and functions that describe the schema and say nothing about rows. */
final class Catalogs {
  /** The last is a function, but is used as a table. */
  private static final Set<String> RELATIONS =
      Vocabulary.words(
          """
          pg_am pg_attrdef pg_attribute pg_auth_members pg_cast pg_class pg_collation pg_constraint
          pg_database pg_depend pg_description pg_enum pg_extension pg_foreign_table pg_index
          pg_indexes pg_inherits pg_language pg_namespace pg_opclass pg_operator
          pg_partitioned_table pg_policy pg_proc pg_publication pg_publication_namespace
          pg_publication_rel pg_range pg_rewrite pg_roles pg_sequence pg_settings pg_statistic_ext
          pg_tables pg_tablespace pg_trigger pg_type pg_views pg_get_keywords
          """);

  private static final Set<String> STANDARD =
      Vocabulary.words(
          """
          columns constraint_column_usage key_column_usage referential_constraints schemata
          sequences table_constraints tables views _pg_expandarray
          """);

  private static final Set<String> FUNCTIONS =
      Vocabulary.words(
          """
          col_description current_catalog current_database current_schema current_user format_type
          has_column_privilege has_schema_privilege has_table_privilege obj_description
          pg_encoding_to_char pg_get_constraintdef pg_get_expr pg_get_function_arguments
          pg_get_function_result pg_get_indexdef pg_get_partkeydef pg_get_ruledef
          pg_get_serial_sequence pg_get_statisticsobjdef_columns pg_get_triggerdef pg_get_userbyid
          pg_get_viewdef pg_partition_ancestors pg_relation_is_publishable regclass session_user
          pg_is_other_temp_schema regtype shobj_description to_regclass to_regtype
          """);

  /** Those of them that print names, and that the guard's schema has with the caller's path. */
  private static final Set<String> PRINTING =
      Vocabulary.words(
          """
          format_type pg_get_constraintdef pg_get_expr pg_get_function_arguments
          pg_get_function_result pg_get_indexdef pg_get_partkeydef pg_get_ruledef
          pg_get_statisticsobjdef_columns pg_get_triggerdef pg_get_viewdef
          """);

  private static final String OWN_SCHEMA = "'pmesh'::regnamespace";

  /**
   * Queries that stand in for catalogs, without the guard's objects and without what was computed
   * from rows: their counts, and the value that a new column's default gave to the old ones.
   */
  private static final Map<String, String> SCREENS =
      Map.of(
          "pg_class",
          """
          oid, relname, relnamespace, reltype, reloftype, relowner, relam, reltablespace,
          NULL::int AS relpages, NULL::real AS reltuples, reltoastrelid, relhasindex, relisshared,
          relpersistence, relkind, relnatts, relchecks, relhasrules, relhastriggers, relhassubclass,
          relrowsecurity, relforcerowsecurity, relispopulated, relreplident, relispartition, relacl,
          reloptions, relpartbound FROM pg_catalog.pg_class WHERE relnamespace <>\s"""
              + OWN_SCHEMA,
          "pg_attribute",
          """
          attrelid, attname, atttypid, attstattarget, attlen, attnum, attndims, -1 AS attcacheoff,
          atttypmod, attbyval, attalign, attstorage, attcompression, attnotnull, atthasdef,
          false AS atthasmissing, attidentity, attgenerated, attisdropped, attislocal, attinhcount,
          attcollation, attacl, attoptions, attfdwoptions, NULL::text[] AS attmissingval
          FROM pg_catalog.pg_attribute WHERE attname <> 'pmesh_label'""",
          "pg_namespace",
          "* FROM pg_catalog.pg_namespace WHERE nspname <> 'pmesh'",
          "pg_trigger",
          "* FROM pg_catalog.pg_trigger"
              + " WHERE tgname NOT IN ('pmesh_bypass', 'pmesh_bypass_new', 'pmesh_bypass_row')",
          "pg_settings",
          "* FROM pg_catalog.pg_settings WHERE context = 'internal'",
          "pg_tables",
          "* FROM pg_catalog.pg_tables WHERE schemaname <> 'pmesh'",
          "tables",
          "* FROM information_schema.tables WHERE table_schema <> 'pmesh'",
          "schemata",
          "* FROM information_schema.schemata WHERE schema_name <> 'pmesh'");

  /** A view that prints definitions, and the condition that leaves out the guard's objects. */
  private record Printer(String view, String condition) {}

  private static final Map<String, Printer> PRINTERS =
      Map.of(
          "pg_views", new Printer("pg_catalog.pg_views", "schemaname <> 'pmesh'"),
          "pg_indexes", new Printer("pg_catalog.pg_indexes", "schemaname <> 'pmesh'"),
          "views", new Printer("information_schema.views", "table_schema <> 'pmesh'"),
          "columns",
              new Printer(
                  "information_schema.columns",
                  "column_name <> 'pmesh_label' AND table_schema <> 'pmesh'"));

  private static final Pattern PRINTING_CALL =
      Pattern.compile("\\b(pg_get_(expr|indexdef|viewdef)\\()");

  private Catalogs() {}

  static boolean isRelation(String name) {
    return RELATIONS.contains(name);
  }

  /** Whether it may be used from {@code information_schema}. */
  static boolean isStandard(String name) {
    return STANDARD.contains(name);
  }

  static boolean isAboutTheSchema(String function) {
    return FUNCTIONS.contains(function);
  }

  static boolean isFunction(String name) {
    return FUNCTIONS.contains(name) || Vocabulary.isHarmlessFunction(name);
  }

  static boolean printsNames(String function) {
    return PRINTING.contains(function);
  }

  static boolean hasScreen(String name) {
    return SCREENS.containsKey(name) || PRINTERS.containsKey(name);
  }

  /** The qualified name of a view whose {@link #screen} is made from its definition, or null. */
  static @Nullable String printingView(String name) {
    Printer printer = PRINTERS.get(name);
    return printer == null ? null : printer.view;
  }

  /**
   * A member of a WITH clause that hides the catalog of that name. A view that prints definitions
   * is spelled out, to call the functions that print as with {@code public} on the path.
   */
  static String screen(String name, Map<String, String> definitions, HiddenTables hidden) {
    Printer printer = PRINTERS.get(name);
    String schema = isStandard(name) ? "information_schema." : "pg_catalog.";
    String query = SCREENS.getOrDefault(name, "* FROM " + schema + name);
    if (printer != null) {
      String definition =
          Objects.requireNonNull(definitions.get(printer.view)).replaceFirst(";$", "");
      query =
          "* FROM (%s) v WHERE %s"
              .formatted(
                  PRINTING_CALL.matcher(definition).replaceAll("pmesh.$1"), printer.condition);
    }
    String condition = hidden.condition(name);
    if (condition != null) {
      query = "* FROM (SELECT " + query + ") s WHERE " + condition;
    }
    return Sql.quote(name) + " AS NOT MATERIALIZED (SELECT " + query + ")";
  }

  /** For a test of visibility, a query for the ids that pass it. Null for other functions. */
  static @Nullable String visible(String function) {
    String where =
        switch (function) {
          case "pg_table_is_visible" -> "pg_class WHERE relnamespace";
          case "pg_type_is_visible" -> "pg_type WHERE typnamespace";
          case "pg_function_is_visible" -> "pg_proc WHERE pronamespace";
          case "pg_collation_is_visible" -> "pg_collation WHERE collnamespace";
          default -> null;
        };
    return where == null
        ? null
        : "SELECT oid FROM pg_catalog."
            + where
            + " IN (to_regnamespace('public'), to_regnamespace('pg_catalog'))";
  }
}
