-- Remembers the functions with which a migration computed a column's values, since the default, cast
-- or USING that called them may be gone tomorrow. Guards judge them as they judge a default, but by
-- the text that they had then.

-- Whether a trigger's stored condition has pmesh.muting, by the bytes of 'pmesh.relabelling'.
CREATE OR REPLACE FUNCTION pmesh.is_muted(tree text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT coalesce(strpos(tree, ' 112 109 101 115 104 46 114 101 108 97 98 101 108 108 105 110 103 ') > 0, false) $$;

CREATE OR REPLACE FUNCTION pmesh.leads_to(kinds text[], ids int8[], stamp text)
RETURNS TABLE (kind text, id oid, role text, part text, to_kind text, to_id oid, nspname name, proname name)
LANGUAGE sql SET jit = off AS $step$
{dependencies.sql}
$step$;

-- The functions, tables and views in a stored expression. Printing it would lock its tables.
CREATE OR REPLACE FUNCTION pmesh.names_in_tree(tree text) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT string_agg(CASE found[1] WHEN 'relid' THEN found[2]::oid::regclass::text
    ELSE found[2]::oid::regproc::text END, ' ')
  FROM regexp_matches(tree, ':(relid|funcid|aggfnoid|winfnoid) (\d+)', 'g') found $$;

-- What a guard needs to judge a function. Those that are not built in have the ids from 16384.
CREATE OR REPLACE FUNCTION pmesh.functions()
RETURNS TABLE (id int8, schema text, name text, language text, immutable boolean, extension text,
  symbol text, text text, parts text[], types text[], operators text[])
LANGUAGE sql STABLE AS $$
  SELECT f.oid::int8, nspname::text COLLATE "default", proname::text COLLATE "default",
    lanname::text COLLATE "default", provolatile = 'i',
    (SELECT extname::text FROM pg_depend JOIN pg_extension x ON x.oid = refobjid
      WHERE classid = f.tableoid AND objid = f.oid AND deptype = 'e'),
    -- The built-in function that it is, or is another name for.
    CASE WHEN f.oid < 16384 THEN proname::text WHEN lanname = 'internal' THEN prosrc ELSE '' END,
    -- Its defaults and its body. Null for a parsed body with a table, which printing would lock.
    coalesce(pg_get_expr(proargdefaults, 0), '') || ';' || CASE
      WHEN lanname NOT IN ('sql', 'plpgsql') THEN ''
      WHEN prosqlbody IS NULL THEN prosrc
      WHEN prosqlbody::text !~ ':relid [1-9]' THEN pg_get_function_sqlbody(f.oid) END,
    -- The functions of an aggregate.
    ARRAY(SELECT s.nspname || '.' || part.proname FROM pg_aggregate
      JOIN pg_proc part ON part.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggserialfn,
        aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn)
      JOIN pg_namespace s ON s.oid = part.pronamespace WHERE aggfnoid = f.oid),
    (coalesce(proallargtypes, '{}') || proargtypes::oid[] || prorettype)::text[],
    coalesce(symbols, '{}')
  FROM pg_proc f JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  LEFT JOIN (SELECT oprcode::oid, array_agg(oprname::text ORDER BY oid) FROM pg_operator
    WHERE oid >= 16384 GROUP BY 1) o (code, symbols) ON code = f.oid $$;

-- A function, and all that it may call, as they are now. A name anywhere in a text counts, and the
-- guard finds the true calls among them. What the types lead to is a part of the function itself.
CREATE OR REPLACE FUNCTION pmesh.record_of(function oid) RETURNS jsonb
LANGUAGE sql SET jit = off AS $$
  WITH RECURSIVE own AS MATERIALIZED (
    SELECT * FROM pmesh.functions() WHERE id >= 16384 AND schema <> 'information_schema'
      OR operators <> '{}'),
  reached (kind, id, by_type) AS (
    SELECT 'function'::text, function, false
    UNION SELECT next.* FROM reached r LEFT JOIN own f ON r.kind = 'function' AND f.id = r.id::int8,
    LATERAL (SELECT lower(replace(f.text, '""', '"'))) body (text),
    LATERAL (
      SELECT 'function', g.id::oid, false FROM own g
      WHERE strpos(body.text, lower(g.name)) > 0 AND (g.schema <> 'pmesh' OR body.text ~ 'pmesh')
        OR g.schema || '.' || g.name = ANY (f.parts)
        OR EXISTS (SELECT FROM unnest(g.operators) o WHERE strpos(body.text, o) > 0)
      UNION ALL SELECT 'type', unnest(f.types)::oid, false
      UNION ALL SELECT 'type', oid, false FROM pg_type
      WHERE body.text <> ';' AND oid >= 16384 AND CASE WHEN strpos(body.text, lower(typname)) > 0
        THEN body.text ~ ('(^|\W)' || regexp_replace(lower(typname), '\W', '.', 'g') || '($|\W)') END
      UNION ALL SELECT to_kind, to_id, true
      FROM pmesh.leads_to(ARRAY[r.kind], ARRAY[r.id::int8], pmesh.at(NULL))
      WHERE r.kind IN ('type', 'operator', 'class') AND r.id >= 16384) next)
  SELECT jsonb_agg(to_jsonb(f) || jsonb_build_object('types', '[]'::jsonb, 'parts', parts || ARRAY(
    SELECT schema || '.' || name FROM pmesh.functions() WHERE f.id = function::int8
      AND id IN (SELECT id::int8 FROM reached WHERE kind = 'function' AND by_type) ORDER BY 1)) ORDER BY id)
  FROM own f WHERE id IN (SELECT id::int8 FROM reached WHERE kind = 'function') $$;

-- The objects are of the kinds that pmesh.leads_to knows.
CREATE OR REPLACE FUNCTION pmesh.note_fill(
  target regclass, col text, kinds text[], ids oid[], before_enrolment boolean)
RETURNS void LANGUAGE sql AS $$
  WITH RECURSIVE reached (kind, id) AS (
    SELECT * FROM unnest(kinds, ids)
    UNION SELECT to_kind, to_id
    FROM reached r, pmesh.leads_to(ARRAY[r.kind], ARRAY[r.id::int8], pmesh.at(NULL))
    WHERE r.kind IN ('type', 'operator', 'class') AND r.id >= 16384),
  fills (fill) AS (
    SELECT DISTINCT jsonb_build_object('filled_by', proname, 'schema', nspname, 'built_in', id < 16384,
      'before_enrolment', before_enrolment, 'functions', CASE WHEN id >= 16384 THEN pmesh.record_of(id) END)
    FROM reached JOIN pg_proc f ON kind = 'function' AND f.oid = id
    JOIN pg_namespace n ON n.oid = pronamespace)
  UPDATE pmesh.tables SET columns = jsonb_set(columns, ARRAY[col], (columns -> col) || (
    SELECT coalesce(jsonb_agg(fill), '[]') FROM fills WHERE NOT columns -> col @> jsonb_build_array(fill)))
  WHERE rel = target AND columns ? col AND EXISTS (SELECT FROM fills) $$;

-- Takes the defaults and expressions of some columns for what filled them.
CREATE OR REPLACE FUNCTION pmesh.note_defaults(target regclass, cols text[], before_enrolment boolean)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF cols <> '{}' THEN
    PERFORM pmesh.note_fill(target, part, array_agg(to_kind), array_agg(to_id), before_enrolment)
    FROM pmesh.leads_to('{relation}', ARRAY[target::oid::int8], pmesh.at(NULL))
    WHERE part = ANY (cols) AND (role IN ('default', 'generated column')
      OR role = 'column' AND (SELECT typdefaultbin IS NOT NULL FROM pg_type WHERE oid = to_id))
    GROUP BY part;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pmesh.with_defaults(target regclass) RETURNS SETOF text
LANGUAGE sql STABLE AS $$
  SELECT attname::text FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
  WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attname <> 'pmesh_label'
    AND (atthasdef OR typdefaultbin IS NOT NULL) $$;

-- How many defaults this transaction has made, and those that are there.
CREATE OR REPLACE FUNCTION pmesh.defaults() RETURNS jsonb LANGUAGE sql AS $$
  SELECT jsonb_build_object('made', pg_stat_get_xact_tuples_inserted('pg_attrdef'::regclass),
    'ids', coalesce(jsonb_object_agg(oid, true), '{}')) FROM pg_attrdef $$;

-- The columns whose types are not built in.
CREATE OR REPLACE FUNCTION pmesh.own_types() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(attrelid || '.' || attnum, atttypid), '{}')
  FROM pg_attribute JOIN pmesh.tables ON rel = attrelid WHERE atttypid >= 16384 $$;

-- After a command that may have added columns, and before pmesh.follow has met them.
CREATE OR REPLACE FUNCTION pmesh.check_added(target regclass, old_defaults jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF pmesh.added(target) = '{}' THEN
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
END $$;

-- While a command converts columns. Each of the forms has a column, and the function, type and
-- operator in its USING. The caller's search path is not known here, so all of such a name count.
CREATE OR REPLACE FUNCTION pmesh.note_converted(target regclass, old_types jsonb, forms jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.note_fill(target, attname, array_agg(used.kind), array_agg(used.id), false)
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
