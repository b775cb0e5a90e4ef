-- What each table looked like after its last known change. Comparing that with the catalog tells
-- what a migration did, whether or not an event trigger saw it.

CREATE TABLE IF NOT EXISTS pmesh.shapes (tbl int PRIMARY KEY, shape jsonb NOT NULL);

-- Differs if the shape does, and costs a fraction of it.
CREATE OR REPLACE FUNCTION pmesh.fingerprint(target regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT concat_ws('/', c.oid, relnamespace::regnamespace, relname, relfilenode,
      ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
      (SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND indisprimary))
    FROM pg_class c WHERE c.oid = target);
END $$;

-- The columns of a table's key. Only one counts whose every change leaves a tombstone.
CREATE OR REPLACE FUNCTION pmesh.key_of(target regclass) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE WHEN bool_and(attgenerated = '') THEN jsonb_agg(attname ORDER BY place) END
    FROM pg_index, unnest(indkey) WITH ORDINALITY k (num, place), pg_attribute
    WHERE indrelid = target AND indisprimary AND indimmediate AND place <= indnkeyatts
      AND attrelid = target AND attnum = num AND (SELECT relkind = 'r' FROM pg_class WHERE oid = target));
END $$;

-- A dump keeps only 'key', and the columns' order, 'name', 'type' and 'generated'.
CREATE OR REPLACE FUNCTION pmesh.shape(target regclass) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('oid', c.oid, 'file', h.relfilenode, 'toast', nullif(h.reltoastrelid, 0),
    'fingerprint', pmesh.fingerprint(target),
    'born', (SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1),
    'key', pmesh.key_of(target),
    'columns', (SELECT jsonb_agg(jsonb_build_object('num', attnum, 'name', attname,
        'type', concat_ws('/', least(atttypid, 16384), atttypmod,
          (SELECT 'inexact' FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic)),
        'generated', attgenerated <> '', 'version', a.xmin, 'lazy', atthasmissing)
        ORDER BY attnum)
      FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM pg_class c, pg_class h WHERE c.oid = target AND h.oid = pmesh.heap(target));
END $$;

-- For the tables of an earlier format.
INSERT INTO pmesh.shapes SELECT id, pmesh.shape(rel) FROM pmesh.tables JOIN pg_class c ON c.oid = rel
ON CONFLICT DO NOTHING;

CREATE OR REPLACE FUNCTION pmesh.last_shape(target regclass) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT shape FROM pmesh.tables JOIN pmesh.shapes ON tbl = id WHERE rel = target);
END $$;

-- Each column as it was and as it is, paired by number. A dump closes the gaps between numbers.
CREATE OR REPLACE FUNCTION pmesh.column_pairs(target regclass) RETURNS TABLE (was jsonb, now jsonb)
LANGUAGE plpgsql STABLE ROWS 10 AS $$
DECLARE
  past jsonb := pmesh.last_shape(target);
  has_gaps boolean := (past ->> 'oid')::oid = target AND NOT EXISTS (SELECT FROM pg_attribute
    WHERE attrelid = target AND attnum BETWEEN 1 AND (past #> '{columns,-1,num}')::int AND NOT attisdropped
      AND NOT past -> 'columns' @> jsonb_build_array(jsonb_build_object('num', attnum)));
BEGIN
  RETURN QUERY SELECT old.col, new.col
  FROM jsonb_array_elements(past -> 'columns') WITH ORDINALITY old (col, place)
  FULL JOIN jsonb_array_elements(pmesh.shape(target) -> 'columns') new (col)
    ON (new.col -> 'num')::int = CASE WHEN has_gaps THEN (old.col -> 'num')::int ELSE place END
  WHERE coalesce(new.col, old.col) ->> 'name' <> 'pmesh_label';
END $$;

-- Whether a migration has rewritten a table since a dump made it. It then has a TOAST table from a later
-- transaction or, if one transaction did both, from after the triggers, which a dump makes last.
CREATE OR REPLACE FUNCTION pmesh.rewritten_since_made(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN reltoastrelid = 0 THEN relfilenode NOT IN (0, c.oid)
    ELSE toast.xmin <> made.xmin OR reltoastrelid::text <> pmesh.last_shape(target) ->> 'toast'
      AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND xmin = made.xmin AND oid < reltoastrelid) END
  FROM pg_class c JOIN pg_attribute made ON (made.attrelid, made.attnum) = (c.oid, -1)
  LEFT JOIN pg_attribute toast ON (toast.attrelid, toast.attnum) = (reltoastrelid, -1)
  WHERE c.oid = pmesh.heap(target) $$;

-- The columns, by their former names, that may have been filled from others unseen. That takes a new
-- file and a new version of the column. VACUUM FULL makes the first, and the second for a column with
-- a lazy default, as GRANT and the present command do for any. But those keep the TOAST table, which
-- the label's column gives every table unless its storage was changed.
CREATE OR REPLACE FUNCTION pmesh.refilled(target regclass) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  past jsonb := pmesh.last_shape(target);
  present jsonb := pmesh.shape(target);
BEGIN
  RETURN ARRAY(SELECT was ->> 'name' FROM pmesh.column_pairs(target)
    WHERE was -> 'generated' > now -> 'generated' OR past ? 'file' AND was IS NOT NULL AND CASE
      WHEN (past -> 'oid', past -> 'born') = (present -> 'oid', present -> 'born')
      THEN past -> 'file' <> present -> 'file' AND was -> 'version' <> now -> 'version'
        AND coalesce(past ->> 'toast' <> present ->> 'toast', true)
      ELSE pmesh.rewritten_since_made(target) AND (SELECT count(DISTINCT concat(xmin, '/', cmin)) > 1
        FROM pg_attribute WHERE attrelid = target AND attnum IN (-1, (now -> 'num')::int)) END);
END $$;

CREATE OR REPLACE FUNCTION pmesh.changed_unseen(target regclass) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  past record;
  present jsonb;
BEGIN
  SELECT names, shape INTO past FROM pmesh.tables JOIN pmesh.shapes ON tbl = id WHERE rel = target;
  IF NOT FOUND OR past.shape ->> 'fingerprint' = pmesh.fingerprint(target) THEN
    RETURN false;
  END IF;
  present := pmesh.shape(target);
  IF present IS NULL OR pmesh.name_of(target) <> ALL (past.names) THEN
    RETURN present IS NOT NULL;
  END IF;
  RETURN past.shape -> 'key' <> present -> 'key' OR pmesh.refilled(target) <> '{}' OR EXISTS (
    SELECT FROM pmesh.column_pairs(target)
    WHERE (was -> 'name', was -> 'type') IS DISTINCT FROM (now -> 'name', now -> 'type'));
END $$;

-- Tombstones are filed under the key's values, so those of another key can no longer be found.
CREATE OR REPLACE FUNCTION pmesh.unfile(target regclass) RETURNS void LANGUAGE sql AS $$
  UPDATE pmesh.tables t SET floor = pmesh.merge(floor,
    (SELECT string_agg(DISTINCT label, ',') FROM pmesh.tombstones WHERE tbl = t.id))
  WHERE rel = target AND EXISTS (SELECT FROM pmesh.tombstones WHERE tbl = t.id) $$;

-- Nothing tells what was read to fill these columns, so guards refuse them until an operator vouches.
CREATE OR REPLACE FUNCTION pmesh.mark_untraced(target regclass, cols text[]) RETURNS void LANGUAGE sql AS $$
  UPDATE pmesh.tables t SET columns = columns || (
    SELECT jsonb_object_agg(name, coalesce(t.columns -> name, '[]') || 'true') FROM unnest(cols) name)
  WHERE rel = target AND CASE WHEN cols <> '{}' THEN pmesh.may_have_rows(target) END $$;

-- The caller sees to the audit.
CREATE OR REPLACE FUNCTION pmesh.unmark_untraced(target regclass, cols text[]) RETURNS void LANGUAGE sql AS $$
  UPDATE pmesh.tables SET columns = columns || (
    SELECT coalesce(jsonb_object_agg(c.key, ARRAY(
      SELECT entry FROM jsonb_array_elements(c.value) entry WHERE entry <> 'true')), '{}')
    FROM jsonb_each(columns) c WHERE c.key = ANY (cols))
  WHERE rel = target $$;

CREATE OR REPLACE FUNCTION pmesh.cover_refilled(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  refilled text[] := pmesh.refilled(target);
BEGIN
  PERFORM pmesh.mark_untraced(target, refilled);
  PERFORM pmesh.unfile(target) WHERE pmesh.last_shape(target) -> 'key' ?| refilled;
END $$;

CREATE OR REPLACE FUNCTION pmesh.whole_xid(short xid) RETURNS int8 LANGUAGE plpgsql STABLE AS $$
DECLARE
  near int8 := pg_snapshot_xmax(pg_current_snapshot())::text;
BEGIN
  RETURN near + ((short::text::int8 - near) << 32 >> 32);
END $$;

-- Whether this transaction made a row that it sees.
CREATE OR REPLACE FUNCTION pmesh.is_mine(made xid) RETURNS boolean LANGUAGE sql AS $$
  SELECT CASE WHEN whole BETWEEN pg_current_xact_id_if_assigned()::text::int8 AND pg_current_xact_id_if_assigned()::text::int8 + 1e9
    THEN pg_xact_status(whole::text::xid8) = 'in progress' ELSE false END FROM pmesh.whole_xid(made) whole $$;

-- Whether a new column's present default is sure to account for its values. An earlier one leaves no trace.
CREATE OR REPLACE FUNCTION pmesh.is_as_by_default(target regclass, col name, rewritten boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  own record;
  filled text[] := ARRAY(SELECT attmissingval::text FROM pg_attribute
    WHERE attrelid = ANY (pmesh.parts(target)) AND attname = col AND atthasmissing);
  given text;
BEGIN
  SELECT attgenerated, adbin, format_type(atttypid, atttypmod) AS type,
    pmesh.is_mine(c.xmin) AND pmesh.is_mine(coalesce(d.xmin, a.xmin)) AS mine INTO own
  FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (c.oid, attnum)
  WHERE c.oid = target AND attname = col;
  -- An event trigger has seen this transaction add it, or the server has counted no default that went.
  IF own.attgenerated <> '' OR NOT rewritten AND filled = '{}' OR own.mine AND (current_setting('pmesh.was', true) <> ''
    OR current_setting('track_counts')::boolean AND pg_stat_get_xact_tuples_deleted('pg_attrdef'::regclass) = 0) THEN
    RETURN true;
  ELSIF rewritten OR own.adbin IS NULL OR EXISTS (
    SELECT FROM regexp_matches(own.adbin::text, 'funcid (\d+)', 'g') called JOIN pg_proc f ON f.oid = called[1]::oid
    WHERE f.oid >= 16384 OR provolatile = 'v') THEN
    RETURN false;
  END IF;
  EXECUTE format('SELECT ARRAY[concat((%s)::%s)]::text', pg_get_expr(own.adbin, target), own.type) INTO given;
  RETURN given = ALL (filled);
END $$;

-- The new columns that may have values, and no default that would explain them.
CREATE OR REPLACE FUNCTION pmesh.filled_unseen(target regclass) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  past jsonb := pmesh.last_shape(target);
  present jsonb := pmesh.shape(target);
BEGIN
  RETURN ARRAY(SELECT now ->> 'name' FROM pmesh.column_pairs(target) WHERE CASE
    WHEN was IS NOT NULL THEN false
    WHEN now ->> 'name' IN (SELECT pmesh.with_defaults(target))
      THEN NOT pmesh.is_as_by_default(target, now ->> 'name', coalesce(past -> 'file' <> present -> 'file', false))
    ELSE EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (pmesh.parts(target)) AND attname = now ->> 'name' AND atthasmissing)
      OR past -> 'file' <> present -> 'file' AND (past ->> 'toast' = present ->> 'toast') IS NOT TRUE
        AND NOT (pmesh.is_mine((now ->> 'version')::xid) AND concat(current_setting('pmesh.was', true)) <> '') END);
END $$;

-- The new columns that a default has filled.
CREATE OR REPLACE FUNCTION pmesh.added(target regclass) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT now ->> 'name' FROM pmesh.column_pairs(target)
    WHERE was IS NULL AND now ->> 'name' IN (SELECT pmesh.with_defaults(target))
      AND pmesh.last_shape(target) IS NOT NULL AND pmesh.may_have_rows(target));
END $$;

-- Carries what is known about a table over to its present shape.
CREATE OR REPLACE FUNCTION pmesh.follow(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old_key jsonb := pmesh.last_shape(target) -> 'key';
  new_key jsonb;
  retyped boolean;
  -- A table with rows that no guard wrote may be a rebuilt copy of the one whose name it takes.
  succeeds boolean := EXISTS (SELECT FROM pmesh.tables
    WHERE rel = target AND pmesh.name_of(rel) <> ALL (names)
      AND (pmesh.covers(floor, '*') OR key IN (TABLE pmesh.copied)));
  -- Integers of all sizes are filed alike, and so are text and varchar.
  alike CONSTANT text := '^(2[013]/-1 2[013]/-1|(25|1043)/-?\d+ (25|1043)/-?\d+)$';
BEGIN
  IF old_key IS NULL THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch')) WHERE succeeds;
  PERFORM pmesh.cover_refilled(target);
  UPDATE pmesh.tables t SET
    names = CASE WHEN pmesh.name_of(rel) = ANY (names) THEN names
      ELSE names || pmesh.name_of(rel) END,
    columns = (
      SELECT coalesce(jsonb_object_agg(now ->> 'name', coalesce(t.columns -> (was ->> 'name'), '[]') || CASE
        WHEN was -> 'name' = now -> 'name' THEN '[]'
        ELSE coalesce(was -> 'name', '[]') || (now -> 'name') END), '{}')
      FROM pmesh.column_pairs(rel) WHERE now IS NOT NULL)
  WHERE rel = target;
  PERFORM pmesh.note_defaults(target, pmesh.added(target), false);
  PERFORM pmesh.mark_untraced(target, pmesh.filled_unseen(target));
  SELECT jsonb_agg(was -> 'name' ORDER BY place),
    bool_or(was -> 'type' <> now -> 'type' AND concat_ws(' ', was ->> 'type', now ->> 'type') !~ alike)
  INTO new_key, retyped
  FROM jsonb_array_elements(nullif(pmesh.shape(target) -> 'key', 'null')) WITH ORDINALITY k (name, place)
  JOIN pmesh.column_pairs(target) ON now -> 'name' = name;
  PERFORM pmesh.unfile(target) WHERE new_key <> old_key OR retyped;
  -- Earlier updates of a column that is new to the key have left no tombstones.
  UPDATE pmesh.tables SET floor = pmesh.merge(floor, high_water)
  WHERE rel = target AND NOT old_key @> new_key;
  UPDATE pmesh.shapes SET shape = pmesh.shape(rel) FROM pmesh.tables WHERE tbl = id AND rel = target;
  PERFORM pmesh.inherit(target, true, NULL) WHERE succeeds;
END $$;

-- Each view's name, and then those of its columns, as they were first seen. Sources go by these.
CREATE TABLE IF NOT EXISTS pmesh.views (rel regclass PRIMARY KEY, names text[] NOT NULL, undo text);

CREATE OR REPLACE FUNCTION pmesh.names_in(view regclass) RETURNS text[] LANGUAGE sql STABLE AS $$
  SELECT pmesh.name_of(view) || ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = view ORDER BY attnum) $$;

CREATE OR REPLACE FUNCTION pmesh.is_from_dump(target regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_attribute, pmesh.last_shape(target) past
    WHERE attrelid = target AND attnum = -1 AND (past ->> 'oid', past ->> 'born') <> (attrelid::text, xmin::text));
END $$;

-- Whether it has changed, or came from a dump, so that a later change could not be told.
CREATE OR REPLACE FUNCTION pmesh.is_behind(target regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN pmesh.changed_unseen(target) OR pmesh.was_switched_off(target) OR pmesh.is_from_dump(target)
    OR pmesh.was_unhooked(target);
END $$;

-- Follows those of these tables that have changed, and notes new views. A guard calls it when it meets one.
CREATE OR REPLACE FUNCTION pmesh.catch_up(targets regclass[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  -- A dump has the number of such a table, which on another server may be anything's.
  dropped int[] := ARRAY(SELECT id FROM pmesh.tables
    WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = rel AND relkind IN ('r', 'p')));
  name text;
  target regclass;
  unwatched regclass[];
  hooked regclass[];
  unexplained jsonb := '{}';
BEGIN
  -- A further migration in the middle of this would be recorded as followed.
  FOREACH target IN ARRAY targets LOOP
    name := NULL;
    WHILE name IS DISTINCT FROM target::text AND EXISTS (SELECT FROM pg_class WHERE oid = target) LOOP
      name := target::text;
      BEGIN
        EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', name);
      EXCEPTION WHEN undefined_table THEN
      END;
    END LOOP;
    IF pmesh.was_unhooked(target) THEN
      dropped := dropped || (SELECT id FROM pmesh.tables WHERE rel = target);
      CONTINUE;
    END IF;
    hooked := hooked || target;
    unexplained := unexplained || jsonb_strip_nulls(jsonb_build_object(target::oid, pmesh.unexplained(target)));
    PERFORM pmesh.fit(target);
    IF pmesh.was_switched_off(target) THEN
      unwatched := unwatched || target;
      PERFORM pmesh.switch_on(part) FROM unnest(pmesh.parts(target)) part;
    END IF;
  END LOOP;
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch')) WHERE dropped <> '{}' OR targets <> '{}';
  PERFORM pmesh.forget(dropped);
  PERFORM pmesh.note_watcher(rel) FROM unnest(hooked) rel;
  PERFORM pmesh.follow(rel) FROM unnest(targets) rel WHERE pmesh.is_behind(rel);
  PERFORM pmesh.mark_untraced(key::oid, ARRAY(SELECT jsonb_array_elements_text(value))) FROM jsonb_each(unexplained);
  PERFORM pmesh.cover_unwatched(rel) FROM unnest(unwatched) rel;
  DELETE FROM pmesh.views WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = rel AND relkind = 'v');
  INSERT INTO pmesh.views
  SELECT c.oid, present FROM pg_class c LEFT JOIN pmesh.views ON rel = c.oid, pmesh.names_in(c.oid) present
  WHERE relkind = 'v' AND c.oid >= 16384 AND relnamespace <> 'pmesh'::regnamespace
    AND (names IS NULL OR names <> present AND names = present[:cardinality(names)])
  ORDER BY 1 ON CONFLICT (rel) DO UPDATE SET names = excluded.names;
END $$;
