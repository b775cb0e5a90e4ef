-- Remembers the functions with which a migration computed a column's values, since the default, cast
-- or USING that called them may be gone tomorrow. Guards judge them as they judge a default.

CREATE OR REPLACE FUNCTION pmesh.leads_to(kinds text[], ids int8[], stamp text)
RETURNS TABLE (kind text, id oid, role text, part text, to_kind text, to_id oid, nspname name, proname name)
LANGUAGE sql SET jit = off AS $step$
{dependencies.sql}
$step$;

-- The objects are of the kinds that pmesh.leads_to knows.
CREATE OR REPLACE FUNCTION pmesh.note_fill(target regclass, col text, kinds text[], ids oid[])
RETURNS void LANGUAGE sql AS $$
  WITH RECURSIVE reached (kind, id) AS (
    SELECT * FROM unnest(kinds, ids)
    UNION SELECT to_kind, to_id
    FROM reached r, pmesh.leads_to(ARRAY[r.kind], ARRAY[r.id::int8], pmesh.at(NULL))
    WHERE r.kind IN ('type', 'operator', 'class') AND r.id >= 16384),
  fills (fill) AS (
    SELECT DISTINCT jsonb_build_object('filled_by', proname, 'schema', nspname, 'built_in', id < 16384)
    FROM reached JOIN pg_proc f ON kind = 'function' AND f.oid = id
    JOIN pg_namespace n ON n.oid = pronamespace)
  UPDATE pmesh.tables SET columns = jsonb_set(columns, ARRAY[col], (columns -> col) || (
    SELECT coalesce(jsonb_agg(fill), '[]') FROM fills WHERE NOT columns -> col @> jsonb_build_array(fill)))
  WHERE rel = target AND columns ? col AND EXISTS (SELECT FROM fills) $$;

-- How many defaults this transaction has made, and those that are there.
CREATE OR REPLACE FUNCTION pmesh.defaults() RETURNS jsonb LANGUAGE sql AS $$
  SELECT jsonb_build_object('made', pg_stat_get_xact_tuples_inserted('pg_attrdef'::regclass),
    'ids', coalesce(jsonb_object_agg(oid, true), '{}')) FROM pg_attrdef $$;

-- The columns whose types are not built in.
CREATE OR REPLACE FUNCTION pmesh.own_types() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(attrelid || '.' || attnum, atttypid), '{}')
  FROM pg_attribute JOIN pmesh.tables ON rel = attrelid WHERE atttypid >= 16384 $$;

-- After a command that may have added columns, and before pmesh.follow has met them.
CREATE OR REPLACE FUNCTION pmesh.note_added(target regclass, old_defaults jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  added text[] := ARRAY(
    SELECT attname FROM pg_attribute JOIN pmesh.tables ON rel = attrelid
    JOIN pg_type t ON t.oid = atttypid
    WHERE rel = target AND attnum > 0 AND NOT attisdropped AND NOT columns ? attname
      AND attname <> 'pmesh_label' AND (atthasdef OR typdefaultbin IS NOT NULL));
BEGIN
  IF added = '{}' OR pg_relation_size(target) = 0 THEN
    RETURN;
  END IF;
  -- Only the server's counter shows a default that came and went within the command.
  IF NOT current_setting('track_counts')::boolean THEN
    RAISE feature_not_supported USING
      MESSAGE = 'a new column with a default would lose what filled it while track_counts is off',
      HINT = 'Run SET track_counts = on first.';
  ELSIF (pmesh.defaults() -> 'made')::int8 - (old_defaults -> 'made')::int8 > (
    SELECT count(*) FROM pg_attrdef WHERE adrelid = target AND NOT old_defaults -> 'ids' ? oid::text)
  THEN
    RAISE feature_not_supported USING
      MESSAGE = 'replacing the default of a new column at once would lose what filled the column',
      HINT = 'Send ADD COLUMN and SET DEFAULT as two commands.';
  END IF;
  PERFORM pmesh.follow(target, false);
  PERFORM pmesh.note_fill(target, part, array_agg(to_kind), array_agg(to_id))
  FROM pmesh.leads_to('{relation}', ARRAY[target::oid::int8], pmesh.at(NULL))
  WHERE part = ANY (added) AND (role = 'default'
    OR role = 'column' AND (SELECT typdefaultbin IS NOT NULL FROM pg_type WHERE oid = to_id))
  GROUP BY part;
END $$;

-- While a command converts columns. Each of the forms has a column, and the function, type and
-- operator in its USING. The caller's search path is not known here, so all of such a name count.
CREATE OR REPLACE FUNCTION pmesh.note_converted(target regclass, old_types jsonb, forms jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.note_fill(target, attname, array_agg(used.kind), array_agg(used.id))
  FROM pg_attribute a
  LEFT JOIN jsonb_to_recordset(forms) form (col text, func text, type text, op text) ON col = attname,
  LATERAL (SELECT (old_types ->> (attrelid || '.' || attnum))::oid) old (type),
  LATERAL (
    SELECT 'type', unnest(ARRAY[old.type, atttypid])
    WHERE col IS NOT NULL OR old.type IS DISTINCT FROM atttypid
    UNION ALL SELECT 'type', oid FROM pg_type WHERE typname IN (form.type, func)
    UNION ALL SELECT 'function', f.oid FROM pg_proc f WHERE proname = func
      AND NOT (f.oid < 16384 AND EXISTS (SELECT FROM pg_type WHERE typname = func))
    UNION ALL SELECT 'operator', o.oid FROM pg_operator o JOIN pg_type t ON t.oid = oprright
    WHERE oprname = op AND o.oid >= 16384 AND typcategory IN ('N', 'P')
    UNION ALL SELECT 'function', castfunc FROM pg_cast
    WHERE oid >= 16384 AND greatest(castsource, casttarget) < 16384) used (kind, id)
  WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND age(a.xmin) <= 0
  GROUP BY attname;
END $$;
