-- Telling the tables into which a restore or load may have brought erased members' rows back.

-- Names this copy of the schema, which a dump does not keep, and then this run of the server.
CREATE OR REPLACE FUNCTION pmesh.here() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('%s/%s %s', system_identifier, 'pmesh.tables'::regclass::oid,
    extract(epoch FROM pg_postmaster_start_time())) FROM pg_control_system() $$;

-- Where the table was last known to have no such rows. One of an earlier format may be from a dump.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS swept text NOT NULL DEFAULT '';
ALTER TABLE pmesh.tables ALTER swept SET DEFAULT pmesh.here();

-- The keys of erased members, and the edition of the policy that said so.
CREATE TABLE IF NOT EXISTS pmesh.erased (member int8 PRIMARY KEY, edition int8 NOT NULL);

-- The column to look up there. It is null until a guard or an erasure has met the table under subjects.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS member_column text;

-- Whether some erasures are older than that, and were not repeated since.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS listed_late boolean NOT NULL DEFAULT false;

-- The tables that got a row past the guard which may be such a member's. No writer waits for another here.
CREATE TABLE IF NOT EXISTS pmesh.arrivals (tbl int, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (tbl, id));

-- The id that such a row has, if it is known. She may have granted since.
ALTER TABLE pmesh.arrivals ADD IF NOT EXISTS member text;

-- In microseconds since 1970. No snapshot hides a sequence's value.
CREATE SEQUENCE IF NOT EXISTS pmesh.last_erasure;

CREATE OR REPLACE FUNCTION pmesh.keeps_snapshot() RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT current_setting('transaction_isolation') IN ('repeatable read', 'serializable') $$;

DROP FUNCTION IF EXISTS pmesh.note_arrival(regclass, boolean);

-- For rows that come past the guard. Gives the column in which each must be looked up, if any.
CREATE OR REPLACE FUNCTION pmesh.expect_rows(target regclass) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  col text;
BEGIN
  -- An erasure either waits and sees these rows, or is seen here.
  PERFORM pg_advisory_xact_lock_shared(hashtext('pmesh.erased'), target::oid::int);
  IF pmesh.keeps_snapshot() AND pg_sequence_last_value('pmesh.last_erasure')
    BETWEEN extract(epoch FROM now()) * 1e6 AND extract(epoch FROM clock_timestamp()) * 1e6 THEN
    RAISE serialization_failure USING MESSAGE = 'a member was erased during this transaction: run it again';
  END IF;
  SELECT member_column INTO col FROM pmesh.tables WHERE rel = target;
  IF col IS NULL THEN
    PERFORM pmesh.note_arrival(target);
  ELSIF NOT EXISTS (SELECT FROM pmesh.erased) THEN
    RETURN NULL;
  ELSIF EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = col::name) THEN
    RETURN col;
  ELSE
    PERFORM pmesh.note_arrival(target);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pmesh.look_up(part regclass, col text, given anyelement) RETURNS text
LANGUAGE plpgsql STRICT AS $$
DECLARE
  id text;
  key int8;
BEGIN
  EXECUTE format('SELECT concat(($1).%I)', col) INTO id USING given;
  key := coalesce(pmesh.exact_member(rtrim(id)), pmesh.member(rtrim(id)));
  PERFORM pmesh.note_arrival(pmesh.root(part), rtrim(id)) FROM pmesh.erased
  -- An erasure counts what its own triggers insert.
  WHERE member = key AND concat(current_setting('pmesh.erasing', true)) = '';
  RETURN NULL;
END $$;

-- The same for an update, if it gives the row to another member.
CREATE OR REPLACE FUNCTION pmesh.look_up_change(part regclass, was anyelement, now anyelement) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  col text;
  differs boolean;
BEGIN
  SELECT attname INTO col FROM pmesh.tables JOIN pg_attribute ON (attrelid, attname) = (rel, member_column::name)
  WHERE rel = pmesh.root(part);
  IF FOUND THEN
    EXECUTE format('SELECT concat(($1).%1$I) <> concat(($2).%1$I)', col) INTO differs USING was, now;
  END IF;
  RETURN CASE WHEN differs THEN pmesh.look_up(part, pmesh.expect_rows(pmesh.root(part)), now) END;
END $$;

-- Adds to the list. With columns for the tables, the keys are all that this edition has.
CREATE OR REPLACE FUNCTION pmesh.list_erased(keys int8[], as_of int8, ids int[], cols text[]) RETURNS void
LANGUAGE sql AS $$
  INSERT INTO pmesh.erased AS e SELECT DISTINCT unnest(keys), as_of
  ON CONFLICT (member) DO UPDATE SET edition = as_of WHERE e.edition < as_of;
  DELETE FROM pmesh.erased WHERE cols <> '{}' AND edition < as_of;
  UPDATE pmesh.tables t SET member_column = col, listed_late = false FROM unnest(ids, cols) given (id, col)
  WHERE t.id = given.id AND col IS NOT NULL AND (listed_late OR member_column IS DISTINCT FROM col) $$;

-- Waits for the inserts that went by the earlier list. One transaction for all tables could deadlock with them.
CREATE OR REPLACE FUNCTION pmesh.await_inserts(table_id int, before_sweep boolean) RETURNS void LANGUAGE sql AS $$
  SELECT pg_advisory_xact_lock(hashtext('pmesh.erased'), rel::oid::int) FROM pmesh.tables WHERE id = table_id;
  SELECT setval('pmesh.last_erasure', (extract(epoch FROM clock_timestamp()) * 1e6)::int8);
  WITH arrived AS (DELETE FROM pmesh.arrivals WHERE before_sweep AND tbl = table_id RETURNING tbl)
  UPDATE pmesh.tables SET swept = gen_random_uuid() WHERE id IN (TABLE arrived) $$;

-- A guard completes the list before it names a table's column.
CREATE OR REPLACE FUNCTION pmesh.add_erased(keys int8[], as_of int8) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO pmesh.erased SELECT key, as_of FROM unnest(keys) key
  WHERE NOT EXISTS (SELECT FROM pmesh.erased WHERE member = key) ORDER BY key ON CONFLICT DO NOTHING $$;

-- A guard's word that it uses a table under subjects, late if anybody has been erased.
-- Gives whether each later arrival will change the stamp.
CREATE OR REPLACE FUNCTION pmesh.rely_on(table_id int, col text, late boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pmesh.tables SET member_column = col, listed_late = late WHERE id IN (
    SELECT id FROM pmesh.tables WHERE id = table_id AND CASE
      WHEN id <> table_id OR member_column = col THEN false
      WHEN late THEN pg_try_advisory_xact_lock(hashtext('pmesh.erased'), rel::oid::int)
      ELSE true END
    FOR NO KEY UPDATE SKIP LOCKED);
  RETURN EXISTS (SELECT FROM pmesh.tables WHERE id = table_id AND member_column = col);
END $$;

-- A guard's word that some arrivals, and some keys in an edition, are of members who have granted since.
CREATE OR REPLACE FUNCTION pmesh.welcome(table_id int, entries uuid[], keys int8[], as_of int8) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  DELETE FROM pmesh.arrivals WHERE tbl = table_id AND id IN (SELECT id FROM pmesh.arrivals
    WHERE tbl = table_id AND id = ANY (entries) AND member IS NOT NULL FOR UPDATE SKIP LOCKED);
  DELETE FROM pmesh.erased WHERE member IN (SELECT member FROM pmesh.erased
    WHERE member = ANY (keys) AND edition < as_of FOR UPDATE SKIP LOCKED) $$;

-- Each return of rows has a value of its own, so that no sweep which began before it counts.
CREATE OR REPLACE FUNCTION pmesh.owe_sweep(target regclass) RETURNS void LANGUAGE sql AS $$
  UPDATE pmesh.tables SET swept = gen_random_uuid() WHERE rel = target $$;

-- Each reason to think that a table has an erased member's row, with her id if that is known.
CREATE OR REPLACE FUNCTION pmesh.suspicions() RETURNS TABLE (tbl int, id uuid, member text) LANGUAGE sql STABLE AS $$
  SELECT tbl, id, member FROM pmesh.arrivals UNION ALL SELECT id, NULL, NULL FROM pmesh.tables
  WHERE split_part(swept, ' ', 1) <> (SELECT split_part(pmesh.here(), ' ', 1)) $$;

CREATE OR REPLACE FUNCTION pmesh.unswept() RETURNS TABLE (id int, swept text) LANGUAGE sql STABLE AS $$
  SELECT id, swept FROM pmesh.tables WHERE id IN (SELECT tbl FROM pmesh.suspicions()) $$;

CREATE OR REPLACE FUNCTION pmesh.note_sweeps(owed text[], patient boolean) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  DELETE FROM pmesh.arrivals WHERE NOT patient AND NOT EXISTS (SELECT FROM pmesh.erased);
  UPDATE pmesh.tables SET swept = (SELECT pmesh.here())
  WHERE id || ' ' || swept = ANY (owed) AND (patient OR id IN (
    SELECT id FROM pmesh.tables WHERE id || ' ' || swept = ANY (owed) FOR NO KEY UPDATE SKIP LOCKED)) $$;
