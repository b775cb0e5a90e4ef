-- All that the guard must know about some tables or views of one schema, in one round trip.
-- The server itself goes by the flags relhas..., which here save most of the look-ups.
SELECT
  c.oid::int8, relname, t.id, t.key, t.names, t.floor, t.doubt, t.open, pmesh.databases_of(c.oid) AS databases,
  ARRAY(SELECT ARRAY[part::text, pmesh.relation_print(part)::text] FROM unnest(parts) part) AS prints,
  CASE WHEN relkind <> 'v' THEN pmesh.is_behind(c.oid) OR EXISTS (SELECT FROM pmesh.misfits(c.oid))
    ELSE v.names IS DISTINCT FROM v.present AND NOT v.renamed
    AND c.oid >= 16384 AND relnamespace <> 'pmesh'::regnamespace END AS changed,
  -- A write under this label need not be announced.
  CASE WHEN EXISTS (SELECT FROM pmesh.brought WHERE table_key = t.key) THEN '-'
    ELSE t.high_water END AS high_water,
  CASE WHEN relkind = 'v' AND relnamespace <> 'pg_catalog'::regnamespace AND NOT v.renamed
    THEN coalesce((SELECT ?::jsonb ->> (r.oid || '/' || r.xmin) FROM pg_rewrite r
      WHERE ev_class = c.oid AND rulename = '_RETURN'), pg_get_viewdef(c.oid)) END AS definition,
  a.names AS columns, a.types, a.exact, a.enumerated, a.sequenced, a.nullable,
  ARRAY(SELECT ARRAY[key, former #>> '{}'] FROM jsonb_each(t.columns),
    jsonb_array_elements(value) former WHERE jsonb_typeof(former) = 'string') AS former_names,
  ARRAY(SELECT key FROM jsonb_each(t.columns) WHERE NOT EXISTS (
    SELECT FROM jsonb_array_elements(value) former WHERE jsonb_typeof(former) = 'string')
  ) AS enrolled_columns,
  ARRAY(SELECT key FROM jsonb_each(t.columns) WHERE value @> 'true') AS untraced,
  ARRAY(SELECT ARRAY[key, fill ->> 'schema', fill ->> 'filled_by', fill ->> 'built_in',
      coalesce(fill ->> 'before_enrolment', 'false'), coalesce(fill ->> 'functions', '[]')]
    FROM jsonb_each(t.columns), jsonb_array_elements(value) fill
    WHERE jsonb_typeof(fill) = 'object') AS fills,
  ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum = num)
    FROM pg_index, unnest(indkey) WITH ORDINALITY k (num, place)
    WHERE indrelid = c.oid AND indisprimary AND indimmediate AND relkind = 'r' AND place <= indnkeyatts
      -- A write to another column could change a generated key, and would leave no tombstone.
      AND (a.generated = '{}' OR NOT EXISTS (SELECT FROM pg_attribute g
        WHERE g.attrelid = c.oid AND g.attnum = ANY (indkey) AND g.attgenerated <> ''))
    ORDER BY place) AS primary_key,
  CASE
    WHEN v.renamed THEN 'it or its column was renamed: list the new name in the policy''s sources, and make the view anew'
    WHEN relispartition THEN 'it is a partition: use ' || pmesh.name_of(pmesh.root(c.oid))
    WHEN EXISTS (SELECT FROM unnest(parts[2:]) part WHERE NOT pmesh.is_plain_partition(part))
      THEN 'one of its partitions is foreign, unlogged or enrolled by itself'
    WHEN relkind = 'm' THEN 'it is a materialized view'
    WHEN relkind = 'f' THEN 'it is a foreign table'
    WHEN relkind <> 'p' AND relhassubclass AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
      OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid) THEN 'it uses inheritance'
    WHEN t.id IS NULL AND reloftype <> 0 THEN 'it is a typed table: run ALTER TABLE ... NOT OF, and enrol again'
    WHEN t.id IS NULL AND EXISTS (SELECT FROM pg_type r JOIN pg_depend d
      ON refclassid = r.tableoid AND refobjid IN (r.oid, typarray) AND deptype = 'n'
      WHERE r.oid = reltype AND (d.classid = r.tableoid OR d.classid = c.tableoid AND objsubid > 0
        AND (SELECT relkind <> 'v' FROM pg_class WHERE oid = objid)))
      THEN 'its row type is in the type of a column: give that column a type of its own, and enrol again'
    WHEN t.id IS NULL AND NOT pg_has_role(pmesh.owner(), relowner, 'USAGE')
      THEN format('%I owns it: make %I its owner or a member of that role, and enrol again',
        pg_get_userbyid(relowner), pg_get_userbyid(pmesh.owner()))
    WHEN t.id IS NULL THEN 'it is not enrolled: run pmesh sql enrol'
    WHEN relam >= 16384 THEN 'an extension stores its rows'
    WHEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'pmesh_label'
      AND attnotnull) THEN 'it has lost its label column'
    WHEN relpersistence <> 'p' THEN 'a crash would empty it'
    WHEN relrowsecurity AND (NOT pmesh.policies(c.oid) <@ pmesh.mesh_policies()
      OR row_security_active(c.oid) AND 'pmesh_guard_only' <> ALL (pmesh.policies(c.oid))) THEN 'it has row security'
  END AS unreadable,
  CASE
    WHEN relhasrules AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid)
      THEN 'it has a rule'
    -- ON CONFLICT on the key would go by that index too, and so meet rows of other keys.
    WHEN EXISTS (SELECT FROM pg_index i JOIN pg_index k USING (indrelid)
      WHERE indrelid = c.oid AND k.indisprimary AND i.indisunique AND NOT i.indisprimary
        AND i.indkey::int2[] @> k.indkey::int2[] AND EXISTS (SELECT FROM pg_collation l
          WHERE l.oid = ANY (i.indcollation) AND l.oid <> ALL (k.indcollation)
            AND NOT collisdeterministic) AND i.indnkeyatts = k.indnkeyatts)
      THEN 'a second unique index compares its key under another collation'
  END AS unwritable,
  relkind = 'p' OR a.generated <> '{}' OR relchecks > 0 OR EXISTS (SELECT FROM pg_index
    WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL))
    OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND NOT convalidated) AS computes,
  EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (parts) AND tgdeferrable) AS defers,
  ARRAY(SELECT ARRAY[key, entry ->> 0] FROM jsonb_each(t.columns), jsonb_array_elements(value) entry
    WHERE jsonb_typeof(entry) = 'array') AS borrowed,
  -- Of all unique indexes but a usable key's. The number 0 in an expression is the whole row.
  ARRAY(SELECT DISTINCT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid
    WHERE indrelid = ANY (parts) AND (indisunique OR indisexclusion) AND attname = ANY (a.names)
      AND NOT (indisprimary AND indimmediate AND relkind = 'r' AND (a.generated = '{}' OR NOT EXISTS (
        SELECT FROM pg_attribute g
        WHERE g.attrelid = c.oid AND g.attnum = ANY (indkey) AND g.attgenerated <> '')))
      AND (attnum = ANY (indkey) OR concat(indexprs, indpred) ~ (':varattno (0|' || attnum || ') '))
  ) AS unique_columns,
  -- Those that compare as a statement does, and hold for all rows at all times.
  ARRAY(SELECT ARRAY[indexrelid::text, attname::text]
    FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
    WHERE indrelid = c.oid AND relkind = 'r' AND indisunique AND NOT indisprimary AND indimmediate AND indisvalid
      AND indexprs IS NULL AND indpred IS NULL AND 16384 > ALL (indclass)) AS unique_keys,
  ARRAY(SELECT ARRAY[g.attname::text, input.attname::text]
    FROM pg_attrdef JOIN pg_attribute g ON g.attrelid = adrelid AND g.attnum = adnum
    JOIN pg_attribute input ON input.attrelid = adrelid
    WHERE a.generated <> '{}' AND adrelid = c.oid AND g.attgenerated <> ''
      AND input.attname = ANY (a.names)
      AND strpos(adbin::text, ':varattno ' || input.attnum || ' ') > 0) AS derivations,
  -- What is not built in has the ids from 16384.
  a.plain AND relchecks = 0 AND relkind <> 'p' AND NOT own.triggers
    AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid
      AND (indexprs IS NOT NULL OR indpred IS NOT NULL OR 16384 <= ANY (indclass)))
    AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxnamespace <> 'pmesh'::regnamespace) AS plain,
  own.triggers OR coalesce(f.cascades, false) AS sets_off,
  EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgfoid = 'pmesh.on_cascade'::regproc
    AND tgenabled IN ('O', 'A')) AS lists_deletes,
  (SELECT attname = 'pmesh_label' FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
    ORDER BY attnum DESC LIMIT 1) AS label_is_last,
  coalesce(f.neighbours, '{}') AS neighbours
FROM pg_class c
LEFT JOIN pmesh.tables t ON t.rel = c.oid,
pmesh.parts(c.oid),
LATERAL (SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (parts) AND NOT tgisinternal
  AND tgfoid NOT IN ('pmesh.on_bypass'::regproc, 'pmesh.on_cascade'::regproc)) OFFSET 0) own (triggers),
LATERAL (
  SELECT *, coalesce(names <> present[:cardinality(names)], false) AS renamed FROM (
    SELECT (SELECT names FROM pmesh.views WHERE relkind = 'v' AND rel = c.oid),
      CASE WHEN relkind = 'v' THEN pmesh.names_in(c.oid) END AS present) seen) v,
LATERAL (
  SELECT coalesce(array_agg(attname::text ORDER BY attnum), '{}') AS names,
    coalesce(array_agg(format_type(atttypid, atttypmod) ORDER BY attnum), '{}') AS types,
    coalesce(array_agg(attname::text) FILTER (WHERE attcollation = 0
      OR (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation)), '{}') AS exact,
    coalesce(array_agg(attname::text) FILTER (WHERE NOT attnotnull), '{}') AS nullable,
    coalesce(bool_and(atttypid < 16384 AND NOT atthasdef), true) AS plain,
    coalesce(array_agg(attname::text) FILTER (WHERE atttypid >= 16384
      AND (SELECT typtype = 'e' FROM pg_type WHERE oid = atttypid)), '{}') AS enumerated,
    coalesce(array_agg(attname::text) FILTER (WHERE attidentity <> '' OR atthasdef AND EXISTS (
      SELECT FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum
        AND strpos(adbin::text, ':funcid ' || 'nextval'::regproc::oid || ' ') > 0)), '{}') AS sequenced,
    coalesce(array_agg(attname::text) FILTER (WHERE attgenerated <> ''), '{}') AS generated
  FROM pg_attribute
  WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attname <> 'pmesh_label') a,
LATERAL (
  SELECT bool_or(confrelid = ANY (parts) AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}') AS cascades,
    array_agg(DISTINCT ARRAY[nspname::text, relname::text]) AS neighbours
  FROM pg_trigger g JOIN pg_constraint k ON k.oid = tgconstraint AND contype = 'f'
  JOIN pg_class other ON other.oid = pmesh.root(tgconstrrelid) JOIN pg_namespace n ON n.oid = relnamespace
  WHERE tgrelid = ANY (parts)) f
-- The subquery hides the number of names from the planner, which then keeps one plan.
WHERE pmesh.at(?) IS NULL AND relname = ANY ((SELECT ?::name[])::name[])
  AND relkind IN ('r', 'p', 'v', 'm', 'f')
  AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = ?::name)
