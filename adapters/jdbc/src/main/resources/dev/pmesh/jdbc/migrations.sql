-- Changes to the schema that would part data from its labels.

CREATE OR REPLACE FUNCTION pmesh.view_names() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT md5(coalesce(string_agg(format('%I.%I.%I', nspname, relname, attname), ','
    ORDER BY c.oid, attnum), ''))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  LEFT JOIN pg_attribute ON attrelid = c.oid
  WHERE relkind = 'v' AND relpersistence <> 't'
    AND nspname NOT IN ('pg_catalog', 'information_schema') $$;

CREATE OR REPLACE FUNCTION pmesh.generated_columns() RETURNS TABLE (rel oid, num smallint)
LANGUAGE sql STABLE AS $$
  SELECT adrelid, adnum FROM pg_attrdef JOIN pmesh.tables t ON t.rel = adrelid
  JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> '' $$;

-- A trigger is not told what a command changed, so this compares the catalog before and after.
CREATE OR REPLACE FUNCTION pmesh.on_alter() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  was jsonb;
BEGIN
  IF current_setting('pmesh.busy', true) = 'on' THEN
    RETURN;
  END IF;
  IF TG_EVENT = 'ddl_command_start' THEN
    PERFORM set_config('pmesh.was', jsonb_build_object(
      'views', pmesh.view_names(), 'defaults', pmesh.defaults(), 'types', pmesh.own_types(),
      'generated', (SELECT coalesce(jsonb_agg(g), '[]') FROM pmesh.generated_columns() g))::text, true);
    RETURN;
  END IF;
  was := current_setting('pmesh.was')::jsonb;
  -- A column that is dropped with CASCADE takes its views along, which renames nothing.
  IF was ->> 'views' <> pmesh.view_names() AND EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands()
    WHERE object_type IN ('view', 'view column', 'schema')) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'renaming a view or its column would lose the sources of the old name',
      HINT = 'List the new name in the policy''s sources, create that view, and drop this one.';
  END IF;
  IF EXISTS (SELECT FROM jsonb_to_recordset(was -> 'generated') g (rel oid, num smallint)
    JOIN pg_attribute ON attrelid = rel AND attnum = num
    WHERE attgenerated = '' AND NOT attisdropped) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'DROP EXPRESSION would lose the sources of the columns in the expression',
      HINT = 'Add a column, and fill it through the guard.';
  END IF;
  PERFORM pmesh.check_added(objid, was -> 'defaults') FROM pg_event_trigger_ddl_commands()
  WHERE classid = 'pg_class'::regclass AND objsubid = 0;
END $$;

-- Only the command's text shows what USING reads. So each USING in it must have a form that reads
-- just the column being changed: that column, or a function of it alone, and then perhaps a cast,
-- and perhaps arithmetic with one number.
CREATE OR REPLACE FUNCTION pmesh.on_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  column_rewrite CONSTANT int := 4;
  name CONSTANT text := '("[^"]+"|\w+)';
  size CONSTANT text := '(?:\([\d, ]+\))?';
  own_column CONSTANT text := '\malter\s+(?:column\s+)?' || name
    || '\s+(?:set\s+data\s+)?type\s+[\w ."]+' || size || '[\w \[\]]*\s+using\s+'
    || '(?:' || name || '|(\w+)\(' || name || '\))'
    || '(?:::([\w."]+)(?: precision| varying)?' || size || '(?:\[\])?)?'
    || '(?:\s*([-+*/])\s*[\d.]+)?\s*[,;"]';
  target regclass := pmesh.root(pg_event_trigger_table_rewrite_oid());
  command text;
BEGIN
  -- The new file is then no sign of a change that went unseen.
  PERFORM pmesh.cover_refilled(target);
  UPDATE pmesh.shapes SET shape = shape - 'file' FROM pmesh.tables WHERE tbl = id AND rel = target;
  IF pg_event_trigger_table_rewrite_reason() & column_rewrite = 0 OR NOT FOUND THEN
    RETURN;
  END IF;
  -- The context has the statements that functions run, except those written in plain SQL.
  GET DIAGNOSTICS command = PG_CONTEXT;
  command := current_query() || ';' || command;
  IF command ~ 'SQL function "'
    OR (SELECT count(*) FROM regexp_matches(command, '\musing\M', 'gi'))
    > (SELECT count(*) FROM regexp_matches(command, own_column, 'gi') m
       WHERE m[1] = coalesce(m[2], m[4])) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'USING may read other columns here, and would lose their sources',
      HINT = 'Send the command alone, with USING c::type, f(c) or c * 100. '
        'Or add a column, and fill it through the guard.';
  END IF;
  PERFORM pmesh.note_converted(target,
    nullif(current_setting('pmesh.was', true), '')::jsonb -> 'types',
    jsonb_agg(jsonb_build_object('col', (parse_ident(m[1]))[1]::name, 'func', lower(m[3])::name,
      'type', (parse_ident(substring(m[5] FROM name || '$')))[1]::name, 'op', m[6])))
  FROM regexp_matches(command, own_column, 'gi') m;
  -- A key keeps its values only under a cast between integers.
  PERFORM pmesh.unfile(target) FROM regexp_matches(command, own_column, 'gi') m
  JOIN pmesh.column_pairs(target) ON was ->> 'name' = (parse_ident(m[1]))[1]::name
  WHERE pmesh.last_shape(target) -> 'key' ? (was ->> 'name') AND NOT (m[3] IS NULL AND m[6] IS NULL
    AND was ->> 'type' ~ '^2[013]/' AND coalesce(m[5], 'int') ~* '^(int[248]?|integer|bigint|smallint)$');
END $$;

-- A migration may set session_replication_role, under which only those fire that are enabled always.
CREATE OR REPLACE FUNCTION pmesh.lacking_events() RETURNS TABLE (name text, event text, function text)
LANGUAGE sql STABLE AS $$
  SELECT name, format(event, $t$WHEN TAG IN ('ALTER TABLE', 'ALTER VIEW', 'ALTER INDEX', 'ALTER SCHEMA',
    'ALTER TYPE', 'ALTER MATERIALIZED VIEW', 'ALTER FOREIGN TABLE')$t$), function FROM (VALUES
    ('pmesh_before_alter', 'ddl_command_start %s', 'on_alter'),
    ('pmesh_alter', 'ddl_command_end %s', 'on_alter'),
    ('pmesh_column_rewrite', 'table_rewrite', 'on_rewrite'),
    ('pmesh_earlier_dump', 'ddl_command_start WHEN TAG IN (''DROP SCHEMA'', ''DROP TABLE'')', 'on_earlier_dump'),
    ('pmesh_drop', 'sql_drop', 'on_ddl'),
    ('pmesh_ddl', 'ddl_command_end', 'on_ddl')) wanted (name, event, function)
  WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name::name AND evtenabled = 'A') $$;
