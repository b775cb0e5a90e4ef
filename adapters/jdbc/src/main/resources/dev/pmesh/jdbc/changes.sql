-- How a statement finds out that the schema is no longer as its guard read it. It carries
-- fingerprints of those rows of the catalog, and the server compares them whenever it plans it.

-- Whether the transaction that replaced a row has committed, though the snapshot still shows the row.
CREATE OR REPLACE FUNCTION pmesh.has_ended(ended xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  whole int8 := pmesh.whole_xid(ended);
BEGIN
  RETURN CASE WHEN whole < 0 OR pg_visible_in_snapshot(whole::text::xid8, pg_current_snapshot()) THEN false
    ELSE pg_xact_status(whole::text::xid8) = 'committed' END;
END $$;

CREATE OR REPLACE FUNCTION pmesh.print_of(version text, ended xid) RETURNS int LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN ended <> 0 AND pmesh.has_ended(ended) THEN 1 ELSE hashtext(version) END $$;

-- Of a table or a view. Its defaults, constraints, indexes, rules, policies, parents and children are
-- all in pg_depend, where replacing one replaces its rows.
CREATE OR REPLACE FUNCTION pmesh.relation_print(target oid) RETURNS int8
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  print int8;
  has_own_types boolean;
BEGIN
  SELECT coalesce(sum(pmesh.print_of(version, ended)), 0), max(type) >= 16384 INTO print, has_own_types FROM (
    SELECT xmin::text, xmax, atttypid FROM pg_attribute WHERE attrelid = target AND attnum > 0
    UNION ALL SELECT concat(relnamespace::regnamespace, '.', relname, relpersistence, relrowsecurity), xmax, 0
    FROM pg_class WHERE oid = target
    UNION ALL SELECT xmin::text, xmax, 0 FROM pg_trigger WHERE tgrelid = target
    UNION ALL SELECT xmin::text, xmax, 0 FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = target
    UNION ALL SELECT xmin::text, xmax, 0 FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target
  ) parts (version, ended, type);
  IF has_own_types THEN
    WITH RECURSIVE types (id, part) AS (
      SELECT atttypid, 0 FROM pg_attribute WHERE attrelid = target
      UNION SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute
        WHERE attrelid = typrelid)), pmesh.print_of(t.xmin::text, t.xmax)
      FROM types JOIN pg_type t ON t.oid = id WHERE id >= 16384)
    SELECT print + sum(part) INTO print FROM types;
  END IF;
  RETURN print;
END $$;

-- Of the code that is not built in, and of what leads to it from no one table.
CREATE OR REPLACE FUNCTION pmesh.code_print() RETURNS int8
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT coalesce(sum(pmesh.print_of(made::text, ended)), 0) FROM (
    SELECT xmin, xmax FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'pmesh'::regnamespace
      AND pronamespace <> pg_my_temp_schema() AND NOT pg_is_other_temp_schema(pronamespace)
    UNION ALL SELECT xmin, xmax FROM pg_cast WHERE oid >= 16384
    UNION ALL SELECT xmin, xmax FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT xmin, xmax FROM pg_amproc WHERE oid >= 16384
    UNION ALL SELECT xmin, xmax FROM pg_amop WHERE oid >= 16384
    UNION ALL SELECT xmin, xmax FROM pg_constraint WHERE contypid >= 16384) parts (made, ended));
END $$;

-- A transaction with one snapshot does not see a trigger, a cast or a function that was added since, though
-- its statements obey them. The action of a foreign key always has the latest snapshot. So this provokes one,
-- whose planning ends in an error that holds the fingerprint. Both tables stay empty.
CREATE OR REPLACE FUNCTION pmesh.tell_print() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RAISE SQLSTATE 'PM000' USING MESSAGE = CASE current_setting('pmesh.asked') WHEN '0' THEN pmesh.code_print()
    ELSE pmesh.relation_print(current_setting('pmesh.asked')::oid) END;
END $$;

CREATE UNLOGGED TABLE IF NOT EXISTS pmesh.asking (pid int PRIMARY KEY);
CREATE UNLOGGED TABLE IF NOT EXISTS pmesh.telling (
  pid int DEFAULT pmesh.tell_print() REFERENCES pmesh.asking ON DELETE SET DEFAULT);

-- The target 0 stands for the code.
CREATE OR REPLACE FUNCTION pmesh.latest_print(target oid) RETURNS int8
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  place tid;
BEGIN
  PERFORM set_config('pmesh.asked', target::text, true);
  INSERT INTO pmesh.asking VALUES (pg_backend_pid()) RETURNING ctid INTO place;
  -- A search would tie serializable transactions together.
  DELETE FROM pmesh.asking WHERE ctid = place;
  RAISE object_not_in_prerequisite_state USING MESSAGE = 'the guard needs foreign keys to be checked';
EXCEPTION WHEN SQLSTATE 'PM000' THEN
  RETURN SQLERRM;
END $$;

-- Volatile, since a statement that has waited for a migration has a snapshot from before it.
CREATE OR REPLACE FUNCTION pmesh.compare(code int8, targets regclass[], prints int8[], written oid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  one_snapshot boolean := current_setting('transaction_isolation') IN ('repeatable read', 'serializable');
  can_ask boolean := one_snapshot AND current_setting('transaction_read_only') = 'off';
BEGIN
  FOR i IN 1..cardinality(targets) LOOP
    IF prints[i] <> (CASE WHEN written <> 0 AND can_ask
      THEN pmesh.latest_print(targets[i]) ELSE pmesh.relation_print(targets[i]) END) THEN
      RETURN pmesh.fail('PM001');
    END IF;
  END LOOP;
  IF one_snapshot AND NOT can_ask THEN
    -- Nothing is written, so the guard can compare on another connection before it gives the result.
    RAISE INFO SQLSTATE 'PM006' USING MESSAGE = code;
  END IF;
  RETURN CASE WHEN code <> CASE WHEN can_ask THEN pmesh.latest_print(0) ELSE pmesh.code_print() END
    THEN pmesh.fail('PM001') END;
END $$;

-- Gives null, or stops a statement. It claims to be immutable, so it runs only when the server plans
-- that statement, which it does again after any change to a relation that a constant names.
CREATE OR REPLACE FUNCTION pmesh.unchanged(code int8, targets regclass[], prints int8[], written oid)
RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN pmesh.compare(code, targets, prints, written);
END $$;
