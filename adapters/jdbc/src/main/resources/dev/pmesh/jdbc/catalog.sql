-- Enrolment, and noticing changes to the schema.

-- A stamp names one schema on one run of one server. Every guarded statement calls pmesh.at with the
-- stamp that it was analysed under. The functions claim to be immutable, so the planner evaluates
-- them once and a prepared statement pays nothing. Replacing pmesh.at discards all such plans.
CREATE OR REPLACE FUNCTION pmesh.expect(stamp text, epoch text) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  -- A database that is made from a template has all the other ids of that.
  present text := epoch || '/' || 'pmesh.installation'::regclass::oid || '/'
    || (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()) || '/' || CASE
    WHEN pg_is_in_recovery() THEN 'standby'
    ELSE extract(epoch FROM pg_postmaster_start_time())::text END;
BEGIN
  IF stamp IS NULL THEN
    RETURN present;
  END IF;
  RETURN CASE WHEN stamp <> present THEN pmesh.fail('PM001') END;
END $$;

SELECT pmesh.new_epoch();

CREATE OR REPLACE FUNCTION pmesh.name_of(rel regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = rel);
END $$;

CREATE OR REPLACE FUNCTION pmesh.columns_of(rel regclass) RETURNS SETOF text
LANGUAGE sql STABLE AS $$
  SELECT attname::text FROM pg_attribute
  WHERE attrelid = rel AND attnum > 0 AND NOT attisdropped AND attname <> 'pmesh_label' $$;

CREATE OR REPLACE FUNCTION pmesh.admit(target regclass, label text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  name text := pmesh.name_of(target);
  free text := name;
  sequence regclass;
BEGIN
  WHILE EXISTS (SELECT FROM pmesh.tables WHERE key = free) LOOP
    free := free || '+';
  END LOOP;
  INSERT INTO pmesh.tables (key, rel, names, columns, high_water, floor)
  SELECT free, target, ARRAY[name], coalesce(jsonb_object_agg(c, '[]'::jsonb), '{}'), label, label
  FROM pmesh.columns_of(target) c;
  PERFORM pmesh.quietly(format('ALTER TABLE %s ALTER pmesh_label SET NOT NULL', target));
  PERFORM pmesh.share('SELECT, INSERT, UPDATE, DELETE ON ' || target);
  PERFORM pmesh.shut(target);
  PERFORM pmesh.watch(target);
  INSERT INTO pmesh.shapes SELECT id, pmesh.shape(rel) FROM pmesh.tables WHERE rel = target;
  PERFORM pmesh.fit(target);
  FOR sequence IN
    SELECT refobjid FROM pg_attrdef d
    JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
    JOIN pg_class s ON refclassid = 'pg_class'::regclass AND s.oid = refobjid AND relkind = 'S'
    WHERE adrelid = target
  LOOP
    PERFORM pmesh.share('USAGE ON SEQUENCE ' || sequence);
  END LOOP;
  RETURN free;
END $$;

-- Rows that are there already will be read under the table's source. Gives null for a table to
-- which PostgreSQL adds no column, because of its row type.
CREATE OR REPLACE FUNCTION pmesh.enrol(target regclass) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  has_rows boolean;
  label text;
  came_labelled boolean :=
    EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label');
  passport jsonb := pmesh.passport(target);
BEGIN
  BEGIN
    PERFORM pmesh.quietly(format(
      'ALTER TABLE %s ADD IF NOT EXISTS pmesh_label text COLLATE "C" NOT NULL DEFAULT ''*''', target));
  EXCEPTION WHEN feature_not_supported OR wrong_object_type THEN
    RETURN NULL;
  END;
  -- The table is locked, so it is read only if its rows can differ.
  label := pmesh.labels_in(target, CASE WHEN NOT came_labelled THEN 1 END);
  has_rows := label IS NOT NULL;
  IF NOT has_rows AND pmesh.is_made_like_another(target, passport) THEN
    passport := NULL;
    EXECUTE format('COMMENT ON COLUMN %s.pmesh_label IS NULL', target);
  END IF;
  PERFORM pmesh.admit(target, CASE WHEN has_rows THEN '*' ELSE '-' END);
  PERFORM pmesh.note_defaults(target, ARRAY(SELECT pmesh.with_defaults(target)), true)
  WHERE has_rows AND NOT came_labelled;
  IF label <> '*' THEN
    PERFORM pmesh.bring(target, label);
  END IF;
  IF has_rows OR came_labelled THEN
    PERFORM pmesh.inherit(target, came_labelled, passport);
  END IF;
  PERFORM pmesh.owe_sweep(target) WHERE has_rows;
  PERFORM pmesh.mark_new_columns(target) WHERE has_rows;
  PERFORM pmesh.mark_untraced(target, pmesh.unexplained(target, passport -> 'layout', '{}')) WHERE has_rows;
  RETURN has_rows;
END $$;

-- Takes over a table that the calling service has just made with CREATE TABLE AS.
CREATE OR REPLACE FUNCTION pmesh.adopt(target regclass, label text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = target AND
    pg_get_userbyid(relowner) IN (session_user, 'pmesh_guard') AND pg_has_role(relowner, 'USAGE')) THEN
    RAISE insufficient_privilege USING
      MESSAGE = format('%I cannot take over the tables of %I: make it a member of that role', current_user, session_user);
  END IF;
  PERFORM pmesh.quietly(format('ALTER TABLE %s OWNER TO CURRENT_USER', target));
  RETURN pmesh.admit(target, label);
END $$;

-- Strikes out tables that were dropped, and keeps what is needed if their rows come back.
CREATE OR REPLACE FUNCTION pmesh.forget(dropped int[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.remember(names, columns, pmesh.merge(high_water, floor || ',' || doubt))
  FROM pmesh.tables WHERE id = ANY (dropped);
  UPDATE pmesh.absent SET had = ARRAY(SELECT jsonb_object_keys(t.columns))
  FROM pmesh.tables t WHERE id = ANY (dropped) AND name = ANY (t.names);
  DELETE FROM pmesh.tombstones WHERE tbl = ANY (dropped || ARRAY(SELECT -unnest(dropped)));
  DELETE FROM pmesh.shapes WHERE tbl = ANY (dropped);
  DELETE FROM pmesh.erasing WHERE tbl = ANY (dropped);
  DELETE FROM pmesh.copied USING pmesh.tables WHERE table_key = key AND id = ANY (dropped);
  DELETE FROM pmesh.tables WHERE id = ANY (dropped);
END $$;

-- Undoes pmesh.enrol.
CREATE OR REPLACE FUNCTION pmesh.release(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.reopen(target), pmesh.share('ALL ON ' || target, false);
  PERFORM pmesh.unclose(part) FROM pmesh.closable(target) part;
  PERFORM pmesh.quietly(string_agg(format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), ';'))
  FROM pg_trigger WHERE tgrelid = ANY (pmesh.parts(target)) AND tgparentid = 0
    AND tgfoid IN ('pmesh.on_bypass'::regproc, 'pmesh.on_cascade'::regproc);
  PERFORM pmesh.mute(oid, false) FROM pg_trigger
  WHERE tgrelid = ANY (pmesh.parts(target)) AND tgparentid = 0 AND pmesh.is_muted(tgqual::text);
  PERFORM pmesh.quietly(format('ALTER TABLE %s DROP IF EXISTS pmesh_label', target));
  PERFORM pmesh.forget(ARRAY(SELECT id FROM pmesh.tables WHERE rel = target));
END $$;

CREATE OR REPLACE FUNCTION pmesh.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_setting('pmesh.busy', true) = 'on'
    OR TG_TAG IN ('CREATE TABLE AS', 'GRANT', 'REVOKE', 'COMMENT') THEN
    RETURN;
  END IF;
  IF TG_EVENT = 'sql_drop' THEN
    PERFORM pmesh.forget(ARRAY(SELECT id FROM pg_event_trigger_dropped_objects() JOIN pmesh.tables
      ON rel = objid WHERE classid = 'pg_class'::regclass AND objsubid = 0));
    DELETE FROM pmesh.views USING pg_event_trigger_dropped_objects() WHERE object_type = 'view' AND rel = objid;
    -- Columns that went with their type, or with a function.
    PERFORM pmesh.follow(objid) FROM pg_event_trigger_dropped_objects()
    WHERE object_type = 'table column' AND TG_TAG <> 'ALTER TABLE';
    RETURN;
  END IF;
  IF TG_TAG = 'CREATE TABLE' AND NOT EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands() made
    WHERE EXISTS (SELECT FROM pg_inherits WHERE inhrelid = made.objid)
      OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = made.objid AND contype = 'f')) THEN
    RETURN;
  END IF;
  -- Only those that are there: a restore makes them one by one.
  PERFORM pmesh.switch_on(objid) FROM pg_event_trigger_ddl_commands()
  WHERE TG_TAG = 'ALTER TABLE' AND classid = 'pg_class'::regclass;
  PERFORM pmesh.follow(objid) FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass;
  PERFORM pmesh.follow(c.oid) FROM pg_event_trigger_ddl_commands()
  JOIN pg_class c ON relnamespace = objid WHERE TG_TAG = 'ALTER SCHEMA';
  PERFORM pmesh.fit(pmesh.root(coalesce(tgrelid, objid))) FROM pg_event_trigger_ddl_commands()
  LEFT JOIN pg_trigger t ON (t.tableoid, t.oid) = (classid, objid) WHERE object_type IN ('table', 'trigger');
  -- A view or a policy would let others in.
  PERFORM pmesh.close_table(part) FROM unnest(ARRAY(
    SELECT DISTINCT refobjid FROM pg_event_trigger_ddl_commands() made
    LEFT JOIN pg_rewrite r ON made.classid = 'pg_class'::regclass AND ev_class = made.objid
    JOIN pg_depend d ON (d.classid, d.objid) = (coalesce(r.tableoid, made.classid), coalesce(r.oid, made.objid))
    WHERE object_type IN ('view', 'rule', 'policy') AND refclassid = 'pg_class'::regclass)) part
  WHERE part IN (SELECT pmesh.closable(rel) FROM pmesh.tables WHERE rel IN (part, pmesh.root(part)));
  PERFORM pmesh.new_epoch();
END $$;
