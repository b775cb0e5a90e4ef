-- Tables that come back from a dump. Their rows show the labels of that time, and what the schema
-- pmesh knew about the table is not among them.

-- What is known about tables that were dropped, or that a restore left out.
CREATE TABLE IF NOT EXISTS pmesh.absent (
  name text PRIMARY KEY,
  -- The next two are as in pmesh.tables.
  names text[] NOT NULL,
  columns jsonb NOT NULL,
  label text NOT NULL);

-- The names of all columns that such a table had when it was dropped.
ALTER TABLE pmesh.absent ADD IF NOT EXISTS had text[];

CREATE INDEX IF NOT EXISTS tables_names ON pmesh.tables USING gin (names) WITH (fastupdate = off);

-- The keys of tables into which an operator has put rows that came with labels.
CREATE TABLE IF NOT EXISTS pmesh.copied (table_key text PRIMARY KEY);

-- The keys of tables whose high-water label rose here alone. The control plane may lack some of it,
-- so a guard announces each label that it writes there.
CREATE TABLE IF NOT EXISTS pmesh.brought (table_key text PRIMARY KEY);

-- Raises a high-water label for rows that no guard wrote.
CREATE OR REPLACE FUNCTION pmesh.bring(target regclass, label text) RETURNS void LANGUAGE sql AS $$
  WITH raised AS (
    UPDATE pmesh.tables SET high_water = pmesh.merge(high_water, label)
    WHERE rel = target AND NOT pmesh.covers(high_water, label) RETURNING key)
  INSERT INTO pmesh.brought SELECT key FROM raised
  WHERE NOT pmesh.covers('-,*', label) ON CONFLICT DO NOTHING $$;

-- The columns that are not as they were enrolled.
CREATE OR REPLACE FUNCTION pmesh.changed(columns jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$
  SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(columns) WHERE value <> '[]' $$;

-- Gives each column the names of every column in the past that it is or was.
CREATE OR REPLACE FUNCTION pmesh.with_past(columns jsonb, past jsonb) RETURNS jsonb
LANGUAGE sql IMMUTABLE AS $$
  SELECT coalesce(jsonb_object_agg(own.key, (
    SELECT coalesce(jsonb_agg(DISTINCT entry), '[]') FROM (
      SELECT own.value UNION ALL SELECT was.value FROM jsonb_each(past) was
      WHERE was.key = own.key OR was.value ? own.key) lists,
      jsonb_array_elements(lists.value) entry)), '{}')
  FROM jsonb_each(columns) own $$;

CREATE OR REPLACE FUNCTION pmesh.remember(known_as text[], its_columns jsonb, its_label text)
RETURNS void LANGUAGE sql AS $$
  INSERT INTO pmesh.absent AS a
  SELECT DISTINCT n, known_as, pmesh.changed(its_columns), its_label FROM unnest(known_as) n
  ON CONFLICT (name) DO UPDATE SET
    names = ARRAY(SELECT DISTINCT unnest(a.names || excluded.names)),
    columns = pmesh.with_past(a.columns || excluded.columns, a.columns),
    label = pmesh.merge(a.label, excluded.label) $$;

-- Under earlier formats, an open table's deletes left no tombstones.
SELECT pmesh.remember(names, columns, high_water) FROM pmesh.tables
WHERE open AND EXISTS (SELECT FROM pmesh.installation WHERE version < 6);

-- Takes in the control plane's high-water labels, for tables that are enrolled later. A key is a
-- table's first name, with a + for each earlier table that had it.
CREATE OR REPLACE FUNCTION pmesh.expect_back(keys text[], labels text[]) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pg_advisory_xact_lock(hashtext('pmesh.absent'));
  SELECT pmesh.remember(ARRAY[key, rtrim(key, '+')], '{}', label)
  FROM unnest(keys, labels) given (key, label) $$;

-- For each table, the join of the labels under its key or any of its names.
CREATE OR REPLACE FUNCTION pmesh.of_namesakes(keys text[], labels text[])
RETURNS TABLE (id int, label text) LANGUAGE sql STABLE AS $$
  SELECT id, string_agg(label, ',')
  FROM pmesh.tables, unnest(names) own (name), unnest(keys, labels) given (key, label)
  WHERE own.name = rtrim(given.key, '+') GROUP BY id $$;

-- As pmesh.expect_back after a restore, when it also goes for tables that are there under other keys.
CREATE OR REPLACE FUNCTION pmesh.raise_namesakes(keys text[], labels text[]) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pmesh.expect_back(keys, labels);
  UPDATE pmesh.tables t SET high_water = pmesh.merge(high_water, found.label)
  FROM pmesh.of_namesakes(keys, labels) found
  WHERE t.id = found.id AND NOT pmesh.covers(high_water, found.label) $$;

-- Whether a guard would wait to comment on a table or to wire it, as behind CREATE INDEX CONCURRENTLY.
-- It then leaves that to whoever next meets the table. Autovacuum, which has no user, gives way.
CREATE OR REPLACE FUNCTION pmesh.is_under_upkeep(target regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN concat(current_setting('pmesh.guard', true)) <> '' AND EXISTS (
    SELECT FROM pg_locks l WHERE relation = target AND mode = 'ShareUpdateExclusiveLock' AND pid <> pg_backend_pid()
      AND EXISTS (SELECT FROM pg_stat_activity a WHERE a.pid = l.pid AND datname = current_database() AND usesysid IS NOT NULL));
END $$;

-- A partition has no layout there, as its table's migrations do not rewrite its comment.
CREATE OR REPLACE FUNCTION pmesh.past(target regclass, names text[], columns jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object('names', names, 'columns', pmesh.changed(columns)) || CASE WHEN pmesh.root(target) = target
    THEN jsonb_build_object('layout', pmesh.layout(pmesh.shape(target))) ELSE '{}' END;
END $$;

-- A comment on the label column has the table's past, so that every dump of it has that too.
CREATE OR REPLACE FUNCTION pmesh.write_passport(target regclass, names text[], columns jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label')
    AND NOT pmesh.is_under_upkeep(target) THEN
    PERFORM pmesh.quietly(format('COMMENT ON COLUMN %s.pmesh_label IS %L', target, 'pmesh 1 ' || (jsonb_build_object(
      'databases', ARRAY(SELECT name FROM pmesh.installation
        UNION SELECT jsonb_array_elements_text(pmesh.passport(target) -> 'databases') ORDER BY 1))
      || pmesh.past(target, names, columns))::text));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pmesh.passport(target regclass) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT substring(col_description(attrelid, attnum) FROM '^pmesh 1 (.*)')::jsonb
  FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label' $$;

-- All that a table has been enrolled in.
CREATE OR REPLACE FUNCTION pmesh.databases_of(target regclass) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT jsonb_array_elements_text(pmesh.passport(unnest(pmesh.parts(target))) -> 'databases'));
END $$;

CREATE OR REPLACE FUNCTION pmesh.on_new_past() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (NEW.names, NEW.columns) IS DISTINCT FROM (OLD.names, OLD.columns) THEN
    PERFORM pmesh.write_passport(NEW.rel, NEW.names, NEW.columns);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER passport AFTER INSERT OR UPDATE OF names, columns ON pmesh.tables
FOR EACH ROW EXECUTE FUNCTION pmesh.on_new_past();
ALTER TABLE pmesh.tables ENABLE ALWAYS TRIGGER passport;

-- Whether an empty table has its comment from one that is still here, as LIKE would give it.
-- A detached partition has that too, but also its trigger.
CREATE OR REPLACE FUNCTION pmesh.is_made_like_another(target regclass, passport jsonb)
RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT passport -> 'names' ? pmesh.name_of(target) AND EXISTS (SELECT FROM pmesh.tables
    WHERE names && ARRAY[passport -> 'names' ->> 0] AND pmesh.passport(rel) = passport)
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = 'pmesh_bypass' AND tgnargs > 0) $$;

-- Has a table that was just admitted read under all that its namesakes have held. One that came with
-- a label column is one of them, so it also gets their names and those of their columns.
CREATE OR REPLACE FUNCTION pmesh.inherit(target regclass, came_labelled boolean, passport jsonb)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  wanted text[] := pmesh.name_of(target) || ARRAY(SELECT jsonb_array_elements_text(passport -> 'names'));
  past record;
BEGIN
  -- A takeover either comes first and is seen here, or waits and sees this table.
  PERFORM pg_advisory_xact_lock_shared(hashtext('pmesh.absent'));
  FOR past IN
    SELECT names, columns, label FROM pmesh.absent WHERE name = ANY (wanted)
    UNION ALL SELECT names, columns, concat_ws(',', high_water, floor, doubt) FROM pmesh.tables
    WHERE names && wanted AND rel <> target
    UNION ALL SELECT wanted, passport -> 'columns', '-' WHERE passport IS NOT NULL
  LOOP
    UPDATE pmesh.tables SET floor = pmesh.merge(floor, past.label) WHERE rel = target;
    PERFORM pmesh.bring(target, past.label);
    UPDATE pmesh.tables t SET
      names = names || ARRAY(SELECT unnest(past.names) EXCEPT SELECT unnest(t.names)),
      columns = pmesh.with_past(columns, past.columns)
    WHERE rel = target AND came_labelled;
  END LOOP;
END $$;

-- The sources that owners gave a table say nothing about a column which only its successor has, and
-- which was filled unseen. So that counts as added.
CREATE OR REPLACE FUNCTION pmesh.mark_new_columns(target regclass) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  own text := pmesh.name_of(target);
  known text[] := ARRAY(SELECT unnest(had) FROM pmesh.absent WHERE name = own
    UNION ALL SELECT jsonb_object_keys(columns) FROM pmesh.tables WHERE names && ARRAY[own] AND rel <> target);
BEGIN
  UPDATE pmesh.tables SET columns = columns || (
    SELECT coalesce(jsonb_object_agg(c.key, c.value || to_jsonb(c.key)), '{}')
    FROM jsonb_each(columns - known) c WHERE NOT c.value ? c.key)
  WHERE rel = target AND known <> '{}';
END $$;

-- Takes in the names that the control plane knows, which a backup from before a renaming lacks. Each
-- belongs to a column of the table with that key, or to the table itself if the column is empty.
CREATE OR REPLACE FUNCTION pmesh.recall(keys text[], cols text[], known_as text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  past record;
  changed boolean := false;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch'));
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.absent'));
  FOR past IN
    SELECT key, EXISTS (SELECT FROM pmesh.tables t WHERE t.key = lists.key) AS found,
      rtrim(key, '+') || ARRAY(SELECT name FROM unnest(keys, cols, known_as) g (key, col, name)
        WHERE g.key = lists.key AND col = '') AS names,
      coalesce(jsonb_object_agg(col, list) FILTER (WHERE col <> ''), '{}') AS columns
    FROM (SELECT key, col, jsonb_agg(name) AS list
      FROM unnest(keys, cols, known_as) given (key, col, name) GROUP BY 1, 2) lists
    GROUP BY key
  LOOP
    PERFORM pmesh.remember(past.names, past.columns, '-') WHERE NOT past.found;
    UPDATE pmesh.tables t SET (names, columns) = (next.names, next.columns) FROM (
      SELECT id, names || ARRAY(SELECT unnest(past.names) EXCEPT SELECT unnest(own.names)),
        -- A renaming that the table has had is left out, as a new column may have the old name.
        pmesh.with_past(columns, (SELECT jsonb_object_agg(key, value) FROM jsonb_each(past.columns) was
          WHERE NOT EXISTS (SELECT FROM jsonb_each(own.columns) has WHERE has.value @> was.value)))
      FROM pmesh.tables own
      WHERE CASE WHEN past.found THEN key = past.key ELSE names && past.names END
    ) next (id, names, columns)
    WHERE t.id = next.id AND NOT (t.names @> next.names AND t.columns @> next.columns);
    changed := changed OR FOUND;
  END LOOP;
  PERFORM pmesh.new_epoch() WHERE changed;
END $$;
