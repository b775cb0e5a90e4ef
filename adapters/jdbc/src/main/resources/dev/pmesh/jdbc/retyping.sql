-- With no event triggers, a refill must still be on record before a dump can have it. A retyping parses
-- the column's statistics objects anew, and to parse a literal of a domain runs that domain's check.
-- See journal/bugs/unseen-refills.md.

-- It stays empty. An insert only queues its trigger.
CREATE TABLE IF NOT EXISTS pmesh.retypings (unused boolean);
ALTER TABLE pmesh.retypings REPLICA IDENTITY FULL;

-- Follows this transaction's own migrations, before it commits. If its session has declared a label
-- for all of a table, that goes for the columns which it has filled there.
CREATE OR REPLACE FUNCTION pmesh.follow_own() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  own record;
  declared text[];
BEGIN
  FOR own IN SELECT id, rel, floor, columns FROM pmesh.tables JOIN pg_locks ON relation = rel
    WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'
  LOOP
    CONTINUE WHEN NOT pmesh.changed_unseen(own.rel);
    declared := ARRAY(SELECT now ->> 'name' FROM pmesh.declarations d, pmesh.column_pairs(own.rel)
      WHERE (d.id, tbl, kind) = (current_setting('pmesh.declaration', true), own.id, 'write')
        AND pmesh.covers(own.floor || ',-,EAA', label) AND pmesh.is_connected(pid)
        AND pmesh.is_mine((now ->> 'version')::xid) AND (own.columns -> (was ->> 'name') @> 'true') IS NOT TRUE);
    PERFORM pmesh.follow(own.rel);
    PERFORM pmesh.unmark_untraced(own.rel, declared) WHERE declared <> '{}';
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pmesh.on_retyped() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pmesh.follow_own();
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pmesh.note_retyping() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- A restore makes the trigger after the statistics objects.
  IF current_setting('pmesh.busy', true) IS DISTINCT FROM 'on'
    AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('pmesh.retypings')) THEN
    SET CONSTRAINTS pmesh.retyped DEFERRED;
    INSERT INTO pmesh.retypings DEFAULT VALUES;
    DELETE FROM pmesh.retypings;
  END IF;
  RETURN true;
END $$;

DO $$
BEGIN
  IF to_regtype('pmesh.tripwire') IS NULL THEN
    CREATE DOMAIN pmesh.tripwire AS boolean CHECK (pmesh.note_retyping());
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pmesh.retypings'::regclass) THEN
    CREATE CONSTRAINT TRIGGER retyped AFTER INSERT ON pmesh.retypings INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION pmesh.on_retyped();
  END IF;
END $$;
ALTER TABLE pmesh.retypings ENABLE ALWAYS TRIGGER retyped;

-- A relation's such objects. LIKE copies them into the new table's schema, where they would pass for the user's.
CREATE OR REPLACE FUNCTION pmesh.wires(target regclass) RETURNS TABLE (wire oid, copied boolean)
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  RETURN QUERY SELECT oid, stxnamespace <> 'pmesh'::regnamespace FROM pg_statistic_ext
  WHERE stxrelid = target AND strpos(stxexprs::text, ':consttype ' || 'pmesh.tripwire[]'::regtype::oid || ' ') > 0;
END $$;

-- The numbers of the columns that need such an object and have none.
CREATE OR REPLACE FUNCTION pmesh.unwired(target regclass) RETURNS SETOF int LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'pmesh_ddl') THEN
    RETURN QUERY SELECT attnum::int FROM pg_attribute
    WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname <> 'pmesh_label'
    EXCEPT SELECT refobjsubid FROM pg_depend
    WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, target, 'pg_statistic_ext'::regclass)
      AND (SELECT stxnamespace FROM pg_statistic_ext WHERE oid = objid) = 'pmesh'::regnamespace;
  END IF;
END $$;

-- One for each column, as it goes when any column that it names is dropped. ANALYZE passes over it.
CREATE OR REPLACE FUNCTION pmesh.wire(target regclass, col int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.quietly(format(
    'CREATE STATISTICS pmesh.%1$I ON (num_nulls(%2$I, pmesh_label, ''{t}''::pmesh.tripwire[])) FROM %3$s;
    ALTER STATISTICS pmesh.%1$I SET STATISTICS 0', 'wire_' || md5(gen_random_uuid()::text), attname, target))
  FROM pg_attribute WHERE attrelid = target AND attnum = col;
END $$;
