-- All that the guard must know about some tables or views of one schema, in one round trip.
-- The server itself goes by the flags relhas..., which here save most of the look-ups.
SELECT
  relname, t.id, t.key, t.names, t.high_water, t.floor, t.doubt,
  CASE WHEN relkind = 'v' AND relnamespace <> 'pg_catalog'::regnamespace
    THEN pg_get_viewdef(c.oid) END AS definition,
  a.names AS columns, a.types, a.exact, a.enumerated, a.generated, own.extended,
  ARRAY(SELECT ARRAY[key, former] FROM jsonb_each(t.columns),
    jsonb_array_elements_text(value) former) AS former_names,
  ARRAY(SELECT key FROM jsonb_each(t.columns) WHERE value = '[]') AS enrolled_columns,
  ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum = num)
    FROM pg_index, unnest(indkey) WITH ORDINALITY k (num, place)
    WHERE indrelid = c.oid AND indisprimary AND indimmediate AND place <= indnkeyatts
      -- A write to another column could change a generated key, and would leave no tombstone.
      AND (a.generated = '{}' OR NOT EXISTS (SELECT FROM pg_attribute g
        WHERE g.attrelid = c.oid AND g.attnum = ANY (indkey) AND g.attgenerated <> ''))
    ORDER BY place) AS primary_key,
  CASE
    WHEN t.id IS NULL THEN 'it is not enrolled'
    WHEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'pmesh_label'
      AND attnotnull) THEN 'it has lost its label column'
    WHEN relpersistence <> 'p' THEN 'a crash would empty it'
    WHEN relrowsecurity AND ARRAY(SELECT polname::text FROM pg_policy WHERE polrelid = c.oid) <> '{pmesh_guard_only}' THEN 'it has row security'
    WHEN relispartition OR relhassubclass AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
      OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid) THEN 'it uses inheritance'
  END AS unreadable,
  CASE
    WHEN relhastriggers AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal)
      THEN 'it has a trigger'
    WHEN relhasrules AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid)
      THEN 'it has a rule'
    WHEN own.scripted <> '{}' OR EXISTS (
      SELECT FROM (
        SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = c.oid
        UNION ALL SELECT tableoid, oid FROM pg_constraint
        WHERE conrelid = c.oid AND contype NOT IN ('p', 'u', 'f')) part
      JOIN pg_depend ON classid = part.tableoid AND objid = part.oid
      JOIN pg_proc p ON refclassid = p.tableoid AND p.oid = refobjid AND provolatile <> 'i'
      JOIN pg_language l ON l.oid = prolang AND lanname NOT IN ('c', 'internal'))
      THEN 'a default or a check of it calls a function of its own'
  END AS unwritable,
  a.generated <> '{}' OR relchecks > 0 OR EXISTS (SELECT FROM pg_index
    WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)) AS computes,
  -- The number 0 stands for an expression.
  ARRAY(SELECT coalesce(
      (SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum = num), '')
    FROM pg_index, unnest(indkey) num
    WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
      AND NOT (indisprimary AND indimmediate)) AS unique_columns,
  coalesce(f.on_delete, false) AS delete_cascades, coalesce(f.on_update, false) AS update_cascades,
  coalesce(f.neighbours, '{}') AS neighbours
FROM pg_class c
LEFT JOIN pmesh.tables t ON t.rel = c.oid,
-- The columns whose types are not built in, which have the ids from 16384. It looks through three
-- domains or arrays, and deeper ones count as extended: a recursive query's estimated cost could
-- have the server compile this one.
LATERAL (
  SELECT coalesce(array_agg(attname::text) FILTER (WHERE (
      SELECT oid >= 16384 AND typtype IN ('b', 'd') FROM pg_type WHERE oid = t4)), '{}') AS extended,
    coalesce(array_agg(attname::text) FILTER (WHERE EXISTS (
      SELECT FROM (
        SELECT 'pg_type'::regclass::oid AS tableoid, atttypid AS oid
        UNION ALL SELECT tableoid, oid FROM pg_constraint
        WHERE contypid = ANY (ARRAY[atttypid, t2, t3, t4])) part
      JOIN pg_depend ON classid = part.tableoid AND objid = part.oid
      JOIN pg_proc p ON refclassid = p.tableoid AND p.oid = refobjid AND provolatile <> 'i'
      JOIN pg_language l ON l.oid = prolang AND lanname NOT IN ('c', 'internal'))), '{}') AS scripted
  FROM pg_attribute,
    LATERAL (SELECT coalesce(nullif(greatest(typbasetype, typelem), 0), oid) AS t2
      FROM pg_type WHERE oid = atttypid OFFSET 0) second,
    LATERAL (SELECT coalesce(nullif(greatest(typbasetype, typelem), 0), oid) AS t3
      FROM pg_type WHERE oid = t2 OFFSET 0) third,
    LATERAL (SELECT coalesce(nullif(greatest(typbasetype, typelem), 0), oid) AS t4
      FROM pg_type WHERE oid = t3 OFFSET 0) fourth
  WHERE attrelid = c.oid AND atttypid >= 16384) own,
LATERAL (
  SELECT coalesce(array_agg(attname::text ORDER BY attnum), '{}') AS names,
    coalesce(array_agg(format_type(atttypid, atttypmod) ORDER BY attnum), '{}') AS types,
    coalesce(array_agg(attname::text) FILTER (WHERE attname <> ALL (own.extended || own.scripted)
      AND (attcollation = 0
        OR (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation))), '{}') AS exact,
    coalesce(array_agg(attname::text) FILTER (WHERE atttypid >= 16384
      AND (SELECT typtype = 'e' FROM pg_type WHERE oid = atttypid)), '{}') AS enumerated,
    coalesce(array_agg(attname::text) FILTER (WHERE attgenerated <> ''), '{}') AS generated
  FROM pg_attribute
  WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attname <> 'pmesh_label') a,
LATERAL (
  SELECT bool_or(confrelid = c.oid AND confdeltype NOT IN ('a', 'r')) AS on_delete,
    bool_or(confrelid = c.oid AND confupdtype NOT IN ('a', 'r')) AS on_update,
    array_agg(DISTINCT ARRAY[nspname::text, relname::text]) AS neighbours
  FROM pg_trigger g JOIN pg_constraint k ON k.oid = tgconstraint AND contype = 'f'
  JOIN pg_class other ON other.oid = tgconstrrelid JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.relhastriggers AND tgrelid = c.oid) f
-- The subquery hides the number of names from the planner, which then keeps one plan.
WHERE pmesh.at(?) IS NULL AND relname = ANY ((SELECT ?::name[])::name[])
  AND relkind IN ('r', 'p', 'v', 'm', 'f')
  AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = ?::name)
