-- A row keeps its label when it goes or moves with no guard's statement to see to that.

-- The arguments by which pmesh.bury files the row $1 or $2, as the class Tombstones gives them. Null
-- for a table with no key, all of whose reads have its high-water label.
CREATE OR REPLACE FUNCTION pmesh.filing(target regclass, given text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(min(slot), '0') || ', ' || CASE WHEN count(*) = count(slot) THEN '0'
      ELSE format('hash_record_extended(ROW(%s), 0) | 1', string_agg(hashed, ', ' ORDER BY place)) END
    FROM jsonb_array_elements_text(pmesh.key_of(target)) WITH ORDINALITY k (name, place)
    JOIN pg_attribute ON attrelid = target AND attname = name::name JOIN pg_type t ON t.oid = atttypid,
    format('(%s).%I', given, name) value,
    LATERAL (SELECT CASE WHEN attcollation = 0 OR (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation)
      THEN atttypid::regtype END) exact (type),
    LATERAL (SELECT CASE WHEN place > 1 THEN NULL
        WHEN type = ANY ('{int2, int4, int8}'::regtype[]) THEN value
        WHEN type = ANY ('{text, varchar, uuid}'::regtype[]) THEN format('pmesh.slot(%s::text)', value) END,
      value || CASE WHEN typtype = 'e' OR type = ANY (
        '{int2, int4, int8, numeric, bpchar, uuid, bytea, bool, date, timestamp, timestamptz}'::regtype[])
        THEN '' ELSE '::text' END) forms (slot, hashed)
    HAVING count(*) > 0);
END $$;

-- The tombstones that an erasure has yet to remove.
CREATE TABLE IF NOT EXISTS pmesh.erasing (tbl int, slot bigint, key bigint, PRIMARY KEY (tbl, slot, key));

-- The last transaction that removed some. It cannot wait for a standby's readers, so they watch this.
CREATE SEQUENCE IF NOT EXISTS pmesh.last_removal;

CREATE OR REPLACE FUNCTION pmesh.removal() RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT concat(pg_sequence_last_value('pmesh.last_removal')) $$;

-- Leaves a tombstone for a row that is deleted or gets another key. A query that still sees the row
-- looks for its label on a later snapshot.
CREATE OR REPLACE FUNCTION pmesh.keep_label(part regclass, was anyelement, now anyelement) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  own int;
  place record;
  -- Kept for the statement, whose end clears the setting.
  query text := concat(current_setting('pmesh.filing', true));
  head text := format('/* %s */', part::oid);
BEGIN
  SELECT id INTO own FROM pmesh.tables WHERE rel = part AND NOT pmesh.covers(floor || ',-,EAA', was.pmesh_label);
  IF own IS NOT NULL AND NOT starts_with(query, head) THEN
    query := set_config('pmesh.filing', concat(head, 'SELECT slot::int8, key::int8, ($2).pmesh_label IS NOT NULL AND (slot, key) = ('
      || pmesh.filing(part, '$2') || ') AS stays FROM (SELECT ' || pmesh.filing(part, '$1') || ') filed (slot, key)'), true);
  END IF;
  IF own IS NULL OR query = head THEN
    RETURN NULL;
  END IF;
  EXECUTE query INTO place USING was, now;
  IF NOT place.stays THEN
    PERFORM pmesh.bury(own, place.slot, place.key, was.pmesh_label, was.pmesh_label);
    INSERT INTO pmesh.erasing SELECT own, place.slot, place.key
    WHERE own = ANY (nullif(current_setting('pmesh.erasing', true), '')::int[]) ON CONFLICT DO NOTHING;
  END IF;
  RETURN NULL;
END $$;

-- A row that moves to another partition is deleted and then inserted. In between, this setting has its label.
CREATE OR REPLACE FUNCTION pmesh.moving(part regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT 'pmesh.moving_' || pmesh.root(part)::oid $$;

-- Whether one of a table's triggers is off, or was so: ENABLE TRIGGER does not make it fire always again.
CREATE OR REPLACE FUNCTION pmesh.was_switched_off(target regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  parts oid[] := pmesh.parts(target);
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (parts) AND tgfoid = 'pmesh.on_bypass'::regproc AND tgenabled <> 'A')
    AND EXISTS (SELECT FROM pmesh.tables JOIN pg_attribute ON attrelid = rel AND attname = 'pmesh_label' WHERE rel = target);
END $$;

-- Names a table as it was made, and then its trigger. A dump keeps neither.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS watcher text NOT NULL DEFAULT '';

CREATE OR REPLACE FUNCTION pmesh.watcher_of(target regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT concat(attrelid, '/', xmin, ' ', (SELECT oid FROM pg_trigger WHERE tgrelid = target AND tgname = 'pmesh_bypass'))
    FROM pg_attribute WHERE attrelid = target AND attnum = -1);
END $$;

-- Whether a table has lost that trigger since. So it does when a restore cannot drop it, and loads it
-- as it stands. It then counts as dropped, and has to be enrolled like any other that is restored.
CREATE OR REPLACE FUNCTION pmesh.was_unhooked(target regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pmesh.tables, pmesh.watcher_of(rel) present WHERE rel = target AND watcher <> present
    AND split_part(watcher, ' ', 1) = split_part(present, ' ', 1) AND split_part(watcher, ' ', 2) <> '');
END $$;

CREATE OR REPLACE FUNCTION pmesh.note_watcher(target regclass) RETURNS void LANGUAGE sql AS $$
  UPDATE pmesh.tables SET watcher = pmesh.watcher_of(rel) WHERE rel = target AND watcher <> pmesh.watcher_of(rel) $$;

-- While a table's triggers are off, its declarations will cover whatever is written there. So row security
-- keeps out an operator who presents none of them.
CREATE OR REPLACE FUNCTION pmesh.require_declared(part regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pmesh.was_switched_off(pmesh.root(part)) THEN
    RETURN;
  ELSIF NOT (SELECT bool_or(d.id IS NOT DISTINCT FROM current_setting('pmesh.declaration', true))
    FROM pmesh.declarations d JOIN pmesh.tables t ON t.id = tbl
    WHERE rel = pmesh.root(part) AND kind <> 'correction' AND pmesh.is_connected(pid)) THEN
    RAISE insufficient_privilege USING
      MESSAGE = format('the triggers of %s are off while another session has a declared label for it', part),
      HINT = 'Wait for that to end, or run this program with ''pmesh sql write''.';
  END IF;
END $$;

-- Any row of a table whose triggers were off may have been written. Its high-water label has all that was declared for
-- it. With no declaration nothing tells what was read, so its columns wait for a vouch.
CREATE OR REPLACE FUNCTION pmesh.cover_unwatched(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.new_epoch(), pmesh.bring(target, coalesce(pmesh.labels_in(target), '-')), pmesh.note_arrival(target);
  PERFORM pmesh.raise_floor(id, high_water) FROM pmesh.tables WHERE rel = target;
  PERFORM pmesh.mark_untraced(target, ARRAY(SELECT pmesh.columns_of(target))) FROM pmesh.tables t
  WHERE rel = target AND NOT open AND NOT EXISTS (
    SELECT FROM pmesh.declarations WHERE tbl = t.id AND kind <> 'correction' AND pmesh.is_connected(pid));
END $$;
