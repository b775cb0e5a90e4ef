-- Writes past the guard. Nothing traces what they read, so each needs a declared label.

-- A session names its declaration in the setting pmesh.declaration.
CREATE UNLOGGED TABLE IF NOT EXISTS pmesh.declarations (
  id text,
  tbl int,
  -- A 'write' adds the label to each row. A 'load' only inserts, and its rows are new ones with
  -- labels of their own. A 'correction' only updates, and may lower labels.
  kind text NOT NULL,
  label text NOT NULL,
  -- It ends with the session that made it.
  pid int NOT NULL DEFAULT pg_backend_pid(),
  PRIMARY KEY (id, tbl));

-- Rows that come into a table which stays enrolled may be earlier ones, with the labels of that time.
CREATE OR REPLACE FUNCTION pmesh.take_back(target regclass) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  was record;
  buried text;
BEGIN
  SELECT id, names, columns, floor, high_water, open INTO STRICT was FROM pmesh.tables WHERE rel = target;
  -- Reads join a row's tombstone, but a change of key leaves that behind.
  SELECT string_agg(DISTINCT label, ',') INTO buried FROM pmesh.tombstones WHERE tbl = was.id;
  -- Nothing records what an open table with no key has lost.
  IF was.open AND pmesh.key_of(target) IS NULL AND NOT pmesh.covers(was.floor || ',-,EAA', was.high_water) THEN
    buried := concat_ws(',', buried, was.high_water);
  END IF;
  IF buried IS NULL AND NOT EXISTS (SELECT FROM pmesh.absent WHERE name = ANY (was.names))
    AND NOT EXISTS (SELECT FROM pmesh.tables WHERE names && was.names AND rel <> target) THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch'));
  PERFORM pmesh.inherit(target, true, jsonb_build_object('names', was.names));
  PERFORM pmesh.raise_floor(was.id, buried) WHERE buried IS NOT NULL;
  IF EXISTS (SELECT FROM pmesh.tables WHERE rel = target AND NOT (
    pmesh.covers(was.floor || ',-', floor) AND was.names @> names AND was.columns @> columns)) THEN
    PERFORM pmesh.new_epoch();
    RAISE WARNING 'reads of % now carry the labels of its earlier rows', target
      USING HINT = 'See "Restoring single tables" in docs/postgres.md.';
  END IF;
END $$;

-- Has that done at the commit. It locks the table's labels, which guards may need during a long load.
-- This stays empty. An insert only queues its trigger.
CREATE TABLE IF NOT EXISTS pmesh.homecomings (tbl int);
ALTER TABLE pmesh.homecomings REPLICA IDENTITY FULL;

CREATE OR REPLACE FUNCTION pmesh.on_homecoming() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pmesh.take_back(rel) FROM pmesh.tables JOIN pg_class c ON c.oid = rel WHERE id = NEW.tbl;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pmesh.homecomings'::regclass) THEN
    CREATE CONSTRAINT TRIGGER homecoming AFTER INSERT ON pmesh.homecomings INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION pmesh.on_homecoming();
  END IF;
END $$;
ALTER TABLE pmesh.homecomings ENABLE ALWAYS TRIGGER homecoming;

CREATE OR REPLACE FUNCTION pmesh.take_back_at_commit(table_id int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  place tid;
BEGIN
  INSERT INTO pmesh.homecomings VALUES (table_id) RETURNING ctid INTO place;
  DELETE FROM pmesh.homecomings WHERE ctid = place;
END $$;

CREATE INDEX IF NOT EXISTS tables_open ON pmesh.tables (id) WHERE open;

-- All that guards have written where this client can read it with no guard, and so may be in whatever
-- it writes. The mark for other members' data stays with its row, as consent binds no such client.
-- The result is kept for the statement, whose end clears the setting.
CREATE OR REPLACE FUNCTION pmesh.handed_out() RETURNS text LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  RETURN set_config('pmesh.handed', coalesce((
    SELECT string_agg(DISTINCT part, ',') FROM pmesh.tables, unnest(string_to_array(high_water || ',' || floor, ',')) part
    WHERE open AND CASE WHEN part <> ALL (ARRAY['-', '*', 'EAA', '{strangers}']) THEN EXISTS (
      SELECT FROM (SELECT pmesh.views_on(rel) UNION ALL SELECT unnest(pmesh.parts(rel))) ways (way), pg_roles r
      WHERE CASE WHEN pg_has_role(session_user, r.oid, 'MEMBER') THEN has_any_column_privilege(r.oid, way, 'SELECT') END) END
    ), '-'), true);
END $$;

-- Sees to a row or a statement that no guard labelled. Gives the label for a row that is inserted.
CREATE OR REPLACE FUNCTION pmesh.bypassed(part regclass, level text, op text, given text, former text, place tid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  mode text := current_setting('pmesh.guard', true);
  target regclass := pmesh.root(part);
  own record;
  owed text;
  -- Set while a statement has inserted rows that came with labels.
  returned text;
  moved text := nullif(current_setting(pmesh.moving(part), true), '');
BEGIN
  IF moved IS NOT NULL AND (op = 'INSERT' OR level = 'STATEMENT') THEN
    PERFORM set_config(pmesh.moving(part), '', true);
    -- A new row may follow a plain delete.
    moved := CASE WHEN given <> pmesh.unfilled() THEN moved END;
  END IF;
  -- The guard labels the whole table before it commits, unless its own statement labelled the row.
  IF mode IN ('wide', 'untraced') THEN
    IF (level, op) = ('ROW', 'INSERT')
      AND (mode = 'wide' AND pg_trigger_depth() = 1 AND given <> pmesh.unfilled()) IS NOT TRUE THEN
      given := coalesce(moved, '-');
    END IF;
    RETURN given;
  END IF;
  SELECT t.id, key, high_water, open, kind, label, pid INTO own FROM pmesh.tables t
  LEFT JOIN pmesh.declarations d ON (d.id, tbl) = (current_setting('pmesh.declaration', true), t.id)
  WHERE rel = target;
  IF NOT FOUND THEN
    RETURN given;
  ELSIF op = 'TRUNCATE' THEN
    -- It also removes rows that an old snapshot lacks. This fails if the label has risen since.
    PERFORM FROM pmesh.tables WHERE id = own.id
      AND pmesh.keeps_snapshot() FOR SHARE;
    PERFORM pmesh.raise_floor(own.id, own.high_water);
    RETURN NULL;
  ELSIF own.open AND own.kind IS NULL THEN
    -- Owners have approved the table's source, which every read carries, for such clients' own data.
    own.kind := 'write';
    own.label := CASE WHEN level = 'ROW' THEN coalesce(nullif(current_setting('pmesh.handed', true), ''), pmesh.handed_out()) END;
    IF (level, op) = ('ROW', 'INSERT') THEN
      IF (given = moved) IS NOT TRUE AND pmesh.is_shifted(target, given) THEN
        RAISE invalid_parameter_value USING MESSAGE =
          format('an insert into %s gives pmesh_label a value that is no label: name the columns', part);
      END IF;
    ELSIF level = 'STATEMENT' THEN
      PERFORM set_config('pmesh.checked', '', true);
    END IF;
  ELSIF (own.kind = 'write' OR (own.kind, op) IN (('load', 'INSERT'), ('correction', 'UPDATE')))
    IS NOT TRUE OR level = 'STATEMENT' AND NOT pmesh.is_connected(own.pid) THEN
    RAISE insufficient_privilege USING
      MESSAGE = format('%s on %s past the guard needs a declared label', op, part),
      HINT = 'Write through a guard, or run this program with ''pmesh sql write''. '
        'Under the Spring starter, set pmesh.migrations.';
  END IF;
  IF op = 'INSERT' AND given = pmesh.unfilled() THEN
    given := NULL;
  END IF;
  returned := 'pmesh.returned_' || own.id;
  IF level = 'STATEMENT' THEN
    IF op = 'DELETE' THEN
      -- For an open table pmesh.shut does this, so that its deletes do not wait for each other.
      PERFORM pmesh.remember(names, columns, high_water) FROM pmesh.tables WHERE id = own.id AND NOT open;
    ELSIF current_setting(returned, true) = 'on' THEN
      INSERT INTO pmesh.copied VALUES (own.key) ON CONFLICT DO NOTHING;
      PERFORM pmesh.take_back_at_commit(own.id), set_config(returned, '', true);
    END IF;
    RETURN NULL;
  ELSIF own.kind = 'write' AND op = 'INSERT' THEN
    PERFORM set_config(returned, 'on', true) WHERE given <> coalesce(moved, '') AND pg_trigger_depth() = 1;
    given := pmesh.joined(coalesce(moved, given, own.label), concat_ws(',', given, own.label));
  ELSIF own.kind = 'write' THEN
    -- A trigger before the update could set it, but would have guards' updates lock each row twice.
    owed := pmesh.joined(former, given || ',' || own.label);
    IF NOT pmesh.covers(given || ',-,EAA', owed) THEN
      PERFORM pmesh.relabel(part, place, owed);
    END IF;
  END IF;
  -- Rows from elsewhere may have labels that scans do not expect.
  IF own.kind <> 'correction' AND NOT pmesh.covers(own.high_water || ',-,EAA', given) THEN
    PERFORM pmesh.new_epoch();
    PERFORM pmesh.bring(target, given);
  END IF;
  RETURN given;
END $$;

-- Names the present statement's rows in one table. A setting with this value says that those which come
-- with no label need nothing but that of pmesh.handed_out.
CREATE OR REPLACE FUNCTION pmesh.these_rows(part oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat(part, '/', date_part('epoch', statement_timestamp()), '/',
    current_setting('pmesh.declaration', true), '/', current_setting('pmesh.guard', true)) $$;

-- Before a row is inserted past the guard. A setting then says whether rows are to be looked up.
CREATE OR REPLACE FUNCTION pmesh.inserted(part regclass) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  col text := pmesh.expect_rows(pmesh.root(part));
BEGIN
  -- If a column follows the label's, each caller's text has to be checked.
  IF col IS NULL AND concat(current_setting('pmesh.checked', true), current_setting('pmesh.declaration', true)) = '' THEN
    PERFORM set_config('pmesh.plain', pmesh.these_rows(part), true)
    FROM pmesh.tables WHERE rel = pmesh.root(part) AND open;
  END IF;
  RETURN CASE WHEN col IS NOT NULL THEN set_config('pmesh.looking', 'on', true) END;
END $$;

-- For a guard that cannot tell whose rows it writes in some tables. Lists the ids that may be erased
-- members', and the guard knows who has granted since.
CREATE OR REPLACE FUNCTION pmesh.note_member(part regclass, was anyelement, now anyelement) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  col text;
  id text;
BEGIN
  IF pmesh.root(part)::oid = ANY (nullif(current_setting('pmesh.unnamed', true), '')::oid[]) THEN
    col := pmesh.expect_rows(pmesh.root(part));
  END IF;
  IF col IS NOT NULL THEN
    EXECUTE format('SELECT rtrim(nullif(concat(($2).%1$I), concat(($1).%1$I)))', col) INTO id USING was, now;
    PERFORM set_config('pmesh.met', (met || id)::text, true) FROM pmesh.erased, CAST(current_setting('pmesh.met') AS text[]) met
    WHERE member = coalesce(pmesh.exact_member(id), pmesh.member(id)) AND id <> ALL (met);
  END IF;
  RETURN NULL;
END $$;

-- For a guard whose statement writes rows that it does not label. The setting pmesh.marking gives each
-- table's column, and whose data goes in: one member's key, 'all' or null. This marks the rows of others
-- and those that change hands, and lists their tables in pmesh.marked, with 0 for any row that it spares.
CREATE OR REPLACE FUNCTION pmesh.mark_row(part regclass, was anyelement, now anyelement, label text, place tid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  target oid := pmesh.root(part);
  rule jsonb := current_setting('pmesh.marking')::jsonb -> target::text;
  former text;
  id text;
BEGIN
  IF rule IS NULL OR strpos(label, '{strangers}') > 0 THEN
    RETURN NULL;
  END IF;
  EXECUTE format('SELECT rtrim(concat(($1).%1$I)), rtrim(concat(($2).%1$I))', rule ->> 0) INTO former, id USING was, now;
  IF former NOT IN ('', id) OR rule ->> 1 <> concat(pmesh.exact_member(id)) THEN
    -- Another trigger may have updated it since.
    PERFORM pmesh.relabel(part, currtid2(part::text, place), pmesh.joined(label, '{strangers}'));
  ELSE
    target := 0;
  END IF;
  RETURN (SELECT set_config('pmesh.marked', (marked || target)::text, true)
    FROM CAST(current_setting('pmesh.marked') AS oid[]) marked WHERE target <> ALL (marked));
END $$;

-- A session compiles this anew for each trigger, and goes through all such plans whenever any table
-- is analysed or changed. So it has as few as can be. See journal/bugs/loads-of-many-tables.md.
CREATE OR REPLACE FUNCTION pmesh.on_bypass() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  unused text;
BEGIN
  IF TG_WHEN = 'BEFORE' AND current_setting('pmesh.plain', true) = pmesh.these_rows(TG_RELID)
    AND NEW.pmesh_label = pmesh.unfilled() THEN
    NEW.pmesh_label := coalesce(nullif(current_setting('pmesh.handed', true), ''), pmesh.handed_out());
  ELSIF TG_LEVEL = 'ROW' AND TG_OP = 'DELETE' THEN
    unused := CASE WHEN TG_WHEN = 'BEFORE' THEN set_config(pmesh.moving(TG_RELID), OLD.pmesh_label, true)
      WHEN concat(current_setting('pmesh.guard', true)) NOT IN ('wide', 'untraced') THEN pmesh.keep_label(TG_RELID, OLD, NULL) END;
    RETURN OLD;
  ELSIF TG_LEVEL = 'ROW' AND TG_OP = 'INSERT' AND TG_WHEN = 'AFTER' THEN
    -- Only now does it have its generated columns, and what other triggers gave it.
    unused := CASE WHEN current_setting('pmesh.unnamed', true) <> '' THEN pmesh.note_member(TG_RELID, NULL, NEW)
      WHEN current_setting('pmesh.looking', true) = 'on'
      THEN pmesh.look_up(TG_RELID, pmesh.expect_rows(pmesh.root(TG_RELID)), NEW) END
      || CASE WHEN current_setting('pmesh.marking', true) <> '' THEN pmesh.mark_row(TG_RELID, NULL, NEW, NEW.pmesh_label, NEW.ctid) END;
  ELSIF TG_LEVEL = 'ROW' THEN
    NEW.pmesh_label := pmesh.bypassed(TG_RELID, TG_LEVEL, TG_OP, NEW.pmesh_label, OLD.pmesh_label, NEW.ctid);
    unused := CASE WHEN current_setting('pmesh.guard', true) IN ('wide', 'untraced')
      THEN CASE WHEN TG_OP = 'UPDATE' AND current_setting('pmesh.unnamed', true) <> '' THEN pmesh.note_member(TG_RELID, OLD, NEW) END
        || CASE WHEN TG_OP = 'UPDATE' AND current_setting('pmesh.marking', true) <> ''
          THEN pmesh.mark_row(TG_RELID, OLD, NEW, NEW.pmesh_label, NEW.ctid) END
      WHEN TG_OP = 'INSERT' THEN pmesh.inserted(TG_RELID)
      ELSE concat(pmesh.keep_label(TG_RELID, OLD, NEW), pmesh.look_up_change(TG_RELID, OLD, NEW)) END;
  ELSE
    unused := pmesh.bypassed(TG_RELID, TG_LEVEL, TG_OP, NULL, NULL, NULL) || set_config('pmesh.plain', '', true)
      || CASE WHEN concat(current_setting('pmesh.relabelling', true)) = ''
        THEN set_config('pmesh.filing', '', true) || set_config('pmesh.handed', '', true) END;
  END IF;
  RETURN NEW;
END $$;

-- A transaction keeps the first list of sessions that it sees.
CREATE OR REPLACE FUNCTION pmesh.is_connected(pid int) RETURNS boolean LANGUAGE sql STRICT AS $$
  SELECT pg_stat_clear_snapshot();
  SELECT EXISTS (SELECT FROM pg_stat_get_activity(pid)) $$;

-- The triggers' condition, which the server reads anew for each statement. A call is the shortest.
CREATE OR REPLACE FUNCTION pmesh.lacks_guard() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN pg_catalog.texteq(pg_catalog.current_setting('pmesh.guard', true), 'on') IS NOT TRUE;
END $$;

-- Of the triggers that a table needs, those that are missing or of another form.
CREATE OR REPLACE FUNCTION pmesh.lacking_triggers(target regclass)
RETURNS TABLE (name text, events text, level text) LANGUAGE sql STABLE AS $$
  SELECT name, events, level FROM (VALUES
    ('pmesh_bypass', 'AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE', 'STATEMENT', 60),
    ('pmesh_bypass_new', 'BEFORE INSERT', 'ROW', 7),
    ('pmesh_bypass_row', 'AFTER INSERT OR UPDATE OR DELETE', 'ROW', 29),
    ('pmesh_bypass_move', 'BEFORE DELETE', 'ROW', 11)) wanted (name, events, level, type)
  WHERE (type <> 11 OR pg_partition_root(target) IS NOT NULL) AND NOT EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = target AND tgname = name::name AND tgtype = type AND NOT tgisinternal
      AND strpos(tgqual::text, ':funcid ' || 'pmesh.lacks_guard'::regproc::oid || ' ') > 0) $$;

CREATE OR REPLACE FUNCTION pmesh.is_watched(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM pmesh.lacking_triggers(target)) AND NOT EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = target AND tgfoid = 'pmesh.on_bypass'::regproc AND tgenabled <> 'A') $$;

-- A restore may switch triggers off, so these always fire, and pmesh.on_ddl switches them on again.
CREATE OR REPLACE FUNCTION pmesh.switch_on(target regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  changes text := (SELECT string_agg(format('ENABLE ALWAYS TRIGGER %I', tgname), ', ') FROM pg_trigger
    WHERE tgrelid = target AND tgfoid = 'pmesh.on_bypass'::regproc AND tgenabled <> 'A');
BEGIN
  PERFORM pmesh.quietly(format('ALTER TABLE %s ', target) || changes);
END $$;

CREATE OR REPLACE FUNCTION pmesh.watch(target regclass) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  own record;
BEGIN
  FOR own IN SELECT * FROM pmesh.lacking_triggers(target)
    WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label')
  LOOP
    PERFORM pmesh.quietly(format('DROP TRIGGER IF EXISTS %1$I ON %3$s; CREATE TRIGGER %1$I %2$s ON %3$s FOR EACH %4$s
      WHEN (pmesh.lacks_guard())
      EXECUTE FUNCTION pmesh.on_bypass()', own.name, own.events, target, own.level));
  END LOOP;
  PERFORM pmesh.switch_on(target), pmesh.note_watcher(target);
END $$;

-- A dump of all data has this schema's too, and doubles this row before it sets the sequences back.
-- Guards then have to look again, and refuse the database until enrolment has mended both.
CREATE OR REPLACE FUNCTION pmesh.on_new_state() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.new_epoch();
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER reload AFTER INSERT ON pmesh.installation
EXECUTE FUNCTION pmesh.on_new_state();
ALTER TABLE pmesh.installation ENABLE ALWAYS TRIGGER reload;
