-- Rows that an operator removes or puts back past the guard, which leaves and revives no tombstone.

-- Rows that come into a table which stays enrolled may be earlier ones, with the labels of that time.
CREATE OR REPLACE FUNCTION pmesh.take_back(target regclass) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  was record;
  buried text;
BEGIN
  SELECT id, names, columns, floor INTO STRICT was FROM pmesh.tables WHERE rel = target;
  -- Reads join a row's tombstone, but a change of key leaves that behind.
  SELECT string_agg(DISTINCT label, ',') INTO buried FROM pmesh.tombstones WHERE tbl = was.id;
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

-- Rows that come from another table lack what joins its reads. This transaction's locks tell which
-- tables it may have read, and the check of a foreign key takes one too.
CREATE OR REPLACE FUNCTION pmesh.take_along(table_id int, target regclass) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  parts text;
BEGIN
  SELECT string_agg(DISTINCT part, ',') INTO parts FROM pmesh.tables t,
    string_to_table(concat_ws(',', floor, doubt,
      (SELECT string_agg(DISTINCT label, ',') FROM pmesh.tombstones WHERE tbl = t.id)), ',') part
  WHERE part NOT IN ('-', '*') AND rel = ANY (ARRAY(
    SELECT relation::regclass FROM pg_locks
    WHERE pid = pg_backend_pid() AND relation <> target AND (
      mode IN ('AccessShareLock', 'RowExclusiveLock') OR mode = 'RowShareLock' AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = target AND confrelid = relation))));
  IF NOT pmesh.covers((SELECT floor FROM pmesh.tables WHERE id = table_id), parts) THEN
    PERFORM pmesh.raise_floor(table_id, parts);
    PERFORM pmesh.bring(target, parts);
    RAISE WARNING 'reads of % now carry the labels of a table that this transaction has used', target
      USING HINT = 'See "Restoring single tables" in docs/postgres.md.';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pmesh.on_bypass() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own record;
  present text;
BEGIN
  SELECT id, names, columns, high_water INTO own FROM pmesh.tables WHERE rel = TG_RELID;
  IF NOT FOUND THEN
    RETURN NULL;
  ELSIF TG_OP = 'DELETE' THEN
    PERFORM pmesh.remember(own.names, own.columns, own.high_water);
  ELSIF TG_OP = 'TRUNCATE' THEN
    PERFORM pmesh.raise_floor(own.id, own.high_water);
  ELSIF current_setting('pmesh.loading', true) IS DISTINCT FROM 'on' THEN
    IF TG_OP = 'INSERT' THEN
      PERFORM pmesh.take_back(TG_RELID);
      PERFORM pmesh.take_along(own.id, TG_RELID) WHERE current_query() !~* '^\s*COPY\M[^;]*;?\s*$';
    END IF;
    -- Rows from elsewhere may have labels that scans do not expect. A table of only the new rows
    -- would be filled for guards' inserts too.
    EXECUTE format('SELECT string_agg(DISTINCT pmesh_label, '','') FROM %s', TG_RELID::regclass)
    INTO present;
    IF NOT pmesh.covers(own.high_water || ',-', present) THEN
      PERFORM pmesh.new_epoch();
      PERFORM pmesh.bring(TG_RELID, present);
    END IF;
  END IF;
  RETURN NULL;
END $$;

-- Has a row once no guard of release 0.1 is left. Those write no table that has a trigger.
CREATE TABLE IF NOT EXISTS pmesh.watching (since timestamptz NOT NULL DEFAULT now());

CREATE OR REPLACE FUNCTION pmesh.is_watched(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = target AND tgname = 'pmesh_bypass' AND tgenabled = 'A' AND NOT tgisinternal) $$;

-- A restore may switch triggers off, so this one always fires, and pmesh.on_ddl switches it on again.
CREATE OR REPLACE FUNCTION pmesh.watch(target regclass) RETURNS void
LANGUAGE plpgsql SET pmesh.busy = on AS $$
DECLARE
  own record;
BEGIN
  SELECT tgisinternal, tgenabled INTO own FROM pg_trigger
  WHERE tgrelid = target AND tgname = 'pmesh_bypass';
  IF own.tgisinternal IS NOT FALSE AND EXISTS (SELECT FROM pmesh.watching) THEN
    -- Dumps leave out one that is marked as internal.
    IF own.tgisinternal THEN
      EXECUTE format('DROP TRIGGER pmesh_bypass ON %s', target);
    END IF;
    EXECUTE format('CREATE TRIGGER pmesh_bypass
      AFTER INSERT OR UPDATE OF pmesh_label OR DELETE OR TRUNCATE ON %s
      WHEN (pg_catalog.current_setting(''role'') <> ''pmesh_guard'') EXECUTE FUNCTION pmesh.on_bypass()',
      target);
    own.tgenabled := 'O';
  END IF;
  IF own.tgenabled <> 'A' THEN
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER pmesh_bypass', target);
  END IF;
END $$;
