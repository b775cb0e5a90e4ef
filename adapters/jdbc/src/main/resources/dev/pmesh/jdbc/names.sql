-- Each table and view with its columns, under the present names and under each former one. A table
-- that waits for enrolment has its past in its comment. The last column is null for a table itself.
WITH stores (name, names, columns) AS (
  SELECT pmesh.name_of(c.oid), coalesce(t.names, ARRAY(SELECT jsonb_array_elements_text(passport -> 'names'))),
    (SELECT coalesce(jsonb_object_agg(col, '[]'::jsonb), '{}') FROM pmesh.columns_of(c.oid) col)
      || coalesce(t.columns, passport -> 'columns', '{}')
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pmesh.tables t ON rel = c.oid,
    LATERAL (SELECT CASE WHEN t.id IS NULL THEN pmesh.passport(c.oid) END) waiting (passport)
  WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND nspname !~ '^(pg_|information_schema$|pmesh$)')
SELECT former_name, former_col
FROM stores, LATERAL (SELECT name UNION SELECT unnest(names)) of_table (former_name), LATERAL (
  SELECT NULL UNION SELECT former #>> '{}'
  FROM jsonb_each(columns), jsonb_array_elements(value || to_jsonb(key)) former
  WHERE jsonb_typeof(former) = 'string') of_column (former_col)
