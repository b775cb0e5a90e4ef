-- Enrolment, and noticing changes to the schema.

-- A stamp names one schema on one run of one server. Every guarded statement calls pmesh.at with the
-- stamp that it was analysed under. The functions claim to be immutable, so the planner evaluates
-- them once and a prepared statement pays nothing. Replacing pmesh.at discards all such plans.
CREATE OR REPLACE FUNCTION pmesh.expect(stamp text, epoch text) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  present text := epoch || '/' || 'pmesh.state'::regclass::oid || '/' || CASE
    WHEN pg_is_in_recovery() THEN 'standby'
    ELSE extract(epoch FROM pg_postmaster_start_time())::text END;
BEGIN
  IF stamp IS NULL THEN
    RETURN present;
  END IF;
  RETURN CASE WHEN stamp <> present THEN pmesh.fail('PM001') END;
END $$;

SELECT pmesh.new_epoch();

CREATE OR REPLACE FUNCTION pmesh.name_of(rel regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = rel $$;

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
  EXECUTE format('ALTER TABLE %1$s ALTER pmesh_label SET NOT NULL, ALTER pmesh_label DROP DEFAULT;
    REVOKE ALL ON %1$s FROM PUBLIC;
    GRANT SELECT, INSERT, UPDATE, DELETE ON %1$s TO pmesh_guard', target);
  PERFORM pmesh.close_table(target) WHERE NOT EXISTS (SELECT FROM pmesh.state WHERE version = 1);
  PERFORM pmesh.watch(target);
  FOR sequence IN
    SELECT refobjid FROM pg_attrdef d
    JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
    JOIN pg_class s ON refclassid = 'pg_class'::regclass AND s.oid = refobjid AND relkind = 'S'
    WHERE adrelid = target
  LOOP
    EXECUTE format('GRANT USAGE ON SEQUENCE %s TO pmesh_guard', sequence);
  END LOOP;
  RETURN free;
END $$;

-- Rows that are there already will be read under the table's source. Gives null for a table to
-- which PostgreSQL adds no column, because of its row type.
CREATE OR REPLACE FUNCTION pmesh.enrol(target regclass) RETURNS boolean
LANGUAGE plpgsql SET pmesh.busy = on AS $$
DECLARE
  has_rows boolean;
  label text;
  came_labelled boolean :=
    EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label');
  passport jsonb := pmesh.passport(target);
BEGIN
  -- Dropping the schema pmesh took the policy of an earlier enrolment along.
  IF EXISTS (SELECT FROM pg_class, aclexplode(relacl)
      WHERE oid = target AND relrowsecurity AND grantee = 'pmesh_guard'::regrole)
    AND NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = target) THEN
    EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', target);
  END IF;
  BEGIN
    EXECUTE format(
      'ALTER TABLE %s ADD IF NOT EXISTS pmesh_label text COLLATE "C" NOT NULL DEFAULT ''*''', target);
  EXCEPTION WHEN feature_not_supported OR wrong_object_type THEN
    RETURN NULL;
  END;
  EXECUTE format('SELECT string_agg(DISTINCT pmesh_label, '','') FROM %s', target) INTO label;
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
  RETURN has_rows;
END $$;

-- Takes over a table that the calling service has just made with CREATE TABLE AS.
CREATE OR REPLACE FUNCTION pmesh.adopt(target regclass, label text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET pmesh.busy = on AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = target AND
    pg_get_userbyid(relowner) IN (session_user, 'pmesh_guard')) THEN
    RAISE insufficient_privilege;
  END IF;
  EXECUTE format('ALTER TABLE %s OWNER TO CURRENT_USER', target);
  RETURN pmesh.admit(target, label);
END $$;

-- One command renames one column at most, so a name that went and a name that came are the same.
-- A table with rows that no guard wrote may be a rebuilt copy of the one whose name it takes.
CREATE OR REPLACE FUNCTION pmesh.follow(target regclass, renamed boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  succeeds boolean := EXISTS (SELECT FROM pmesh.tables
    WHERE rel = target AND pmesh.name_of(rel) <> ALL (names)
      AND (pmesh.covers(floor, '*') OR key IN (TABLE pmesh.copied)));
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch')) WHERE succeeds;
  UPDATE pmesh.tables t SET
    names = CASE WHEN pmesh.name_of(rel) = ANY (names) THEN names
      ELSE names || pmesh.name_of(rel) END,
    columns = (
      SELECT coalesce(jsonb_object_agg(c, coalesce(t.columns -> c, (
        SELECT coalesce(jsonb_agg(former), '[]') || to_jsonb(c)
        FROM jsonb_each(t.columns) gone,
          jsonb_array_elements(gone.value || to_jsonb(gone.key)) former
        WHERE renamed AND gone.key NOT IN (SELECT pmesh.columns_of(rel))))), '{}')
      FROM pmesh.columns_of(rel) c)
  WHERE rel = target;
  PERFORM pmesh.inherit(target, true, NULL) WHERE succeeds;
END $$;

CREATE OR REPLACE FUNCTION pmesh.on_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  dropped int[];
BEGIN
  IF current_setting('pmesh.busy', true) = 'on'
    OR TG_TAG IN ('CREATE TABLE AS', 'GRANT', 'REVOKE', 'COMMENT') THEN
    RETURN;
  END IF;
  IF TG_EVENT = 'sql_drop' THEN
    dropped := ARRAY(SELECT id FROM pg_event_trigger_dropped_objects() JOIN pmesh.tables
      ON rel = objid WHERE classid = 'pg_class'::regclass AND objsubid = 0);
    PERFORM pmesh.remember(names, columns, pmesh.merge(high_water, floor || ',' || doubt))
    FROM pmesh.tables WHERE id = ANY (dropped);
    DELETE FROM pmesh.tombstones WHERE tbl = ANY (dropped);
    DELETE FROM pmesh.copied USING pmesh.tables WHERE table_key = key AND id = ANY (dropped);
    DELETE FROM pmesh.tables WHERE id = ANY (dropped);
    -- The same command may add another column under a dropped one's name.
    UPDATE pmesh.tables SET columns = columns - gone.names FROM (
      SELECT objid, array_agg(address_names[3]) AS names FROM pg_event_trigger_dropped_objects()
      WHERE object_type = 'table column' GROUP BY 1) gone
    WHERE rel = objid;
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
  -- Dropped columns are struck out by now, so a name that went was renamed, if not by this command.
  PERFORM pmesh.follow(objid, true) FROM pg_event_trigger_ddl_commands()
  WHERE classid = 'pg_class'::regclass;
  PERFORM pmesh.follow(c.oid, true) FROM pg_event_trigger_ddl_commands()
  JOIN pg_class c ON relnamespace = objid WHERE TG_TAG = 'ALTER SCHEMA';
  -- Tombstones are filed under the key, so those of another key can no longer be found.
  UPDATE pmesh.tables t SET floor = pmesh.merge(floor,
    (SELECT string_agg(DISTINCT label, ',') FROM pmesh.tombstones WHERE tbl = t.id))
  FROM pg_event_trigger_ddl_commands() made JOIN pg_index i ON made.objid = i.indrelid
  JOIN pg_class k ON k.oid = i.indexrelid
  WHERE t.rel = i.indrelid AND indisprimary AND least(age(k.xmin), age(i.xmin)) <= 0
    AND EXISTS (SELECT FROM pmesh.tombstones WHERE tbl = t.id);
  PERFORM pmesh.new_epoch();
END $$;
