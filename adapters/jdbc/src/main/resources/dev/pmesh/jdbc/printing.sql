-- The built-in functions that print definitions, as they answer with public on the search path.
-- Queries about the schema call these, since such a query must itself run without that path.
DO $$
DECLARE
  f record;
BEGIN
  FOR f IN
    SELECT proname, oidvectortypes(proargtypes) AS types,
      (SELECT string_agg('$' || n, ', ') FROM generate_series(1, pronargs) n) AS arguments
    FROM pg_proc WHERE oid < 16384 AND proname IN ('format_type', 'pg_get_constraintdef',
      'pg_get_expr', 'pg_get_function_arguments', 'pg_get_function_result', 'pg_get_indexdef',
      'pg_get_partkeydef', 'pg_get_ruledef', 'pg_get_statisticsobjdef_columns', 'pg_get_triggerdef',
      'pg_get_viewdef')
  LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION pmesh.%I(%s) RETURNS text LANGUAGE sql STABLE
      SET search_path = pg_catalog, public AS %L',
      f.proname, f.types, format('SELECT pg_catalog.%I(%s)', f.proname, f.arguments));
  END LOOP;
END $$;
