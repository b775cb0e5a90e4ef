-- Telling a database that has all its commits from one that was restored.

CREATE TABLE IF NOT EXISTS pmesh.tokens (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  token uuid NOT NULL DEFAULT gen_random_uuid(),
  made timestamptz NOT NULL DEFAULT clock_timestamp());

-- The first token since the server last had to recover, which empties an unlogged table.
CREATE UNLOGGED TABLE IF NOT EXISTS pmesh.unbroken (since bigint NOT NULL);

-- Makes a token, unless the newest is younger than the interval.
CREATE OR REPLACE FUNCTION pmesh.new_token(unless_within interval) RETURNS SETOF pmesh.tokens
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  DELETE FROM pmesh.tokens WHERE id IN (SELECT id FROM pmesh.tokens
    WHERE id < (SELECT max(id) - 20000 FROM pmesh.tokens) FOR UPDATE SKIP LOCKED);
  WITH fresh AS (
    INSERT INTO pmesh.tokens SELECT WHERE NOT EXISTS (
      SELECT FROM (SELECT made FROM pmesh.tokens ORDER BY id DESC LIMIT 1) newest
      WHERE made BETWEEN clock_timestamp() - unless_within AND clock_timestamp())
    RETURNING *),
  noted AS (
    INSERT INTO pmesh.unbroken SELECT id FROM fresh WHERE NOT EXISTS (SELECT FROM pmesh.unbroken))
  TABLE fresh $$;

CREATE OR REPLACE FUNCTION pmesh.millis(moment timestamptz) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT floor(extract(epoch FROM moment) * 1000)::bigint $$;

-- Until when no other server can commit, by this one's clock. A primary's keeper moves it on.
CREATE SEQUENCE IF NOT EXISTS pmesh.lease;

-- The milliseconds that are left of that. It waits a little for a lease that has run out. One that
-- is longer than a keeper gives means that the clock was set back.
CREATE OR REPLACE FUNCTION pmesh.serving() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  remaining bigint;
BEGIN
  FOR look IN 1..100 LOOP
    remaining := pg_sequence_last_value('pmesh.lease') - pmesh.millis(clock_timestamp()) - 1;
    IF remaining BETWEEN 1 AND 400 THEN
      RETURN remaining;
    END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
  RAISE 'this server hears from neither standby, and may have been replaced' USING ERRCODE = '57P03';
END $$;

-- When an operator last said that the data was put back, where its files cannot be seen.
CREATE TABLE IF NOT EXISTS pmesh.touched (at timestamptz NOT NULL);

CREATE OR REPLACE FUNCTION pmesh.touch() RETURNS void LANGUAGE sql AS $$
  INSERT INTO pmesh.touched VALUES (clock_timestamp()) $$;

-- The times of a file in the data folder, which only a superuser sees.
CREATE OR REPLACE FUNCTION pmesh.file(name text, OUT modification timestamptz, OUT change timestamptz)
LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    SELECT f.modification, f.change INTO modification, change FROM pg_stat_file(name, true) f;
  END IF;
END $$;

-- A data folder is known by when it was made or backed up. Without fsync, the same folder proves
-- nothing after a restart. Three copies are known by what their keepers set. Marks from before
-- format 3 have the files' change times, which a new mode or owner moves: that name is the alias.
-- An owner sees no files, and tells a new server by its identifier, which marks before format 6 lack.
DROP FUNCTION IF EXISTS pmesh.place;
CREATE FUNCTION pmesh.place(token_id bigint, token_value uuid)
RETURNS TABLE (objects text, server text, alias text, standby text, standby_clock bigint, name text,
  started bigint, copied bigint, has_token boolean, unbroken boolean, raised boolean)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT d.oid || '/' || split_part(pmesh.at(NULL), '/', 2),
    CASE WHEN kept THEN concat_ws('/', 'three copies', current_setting('pmesh.origin'),
      current_setting('pmesh.witnessed'))
    ELSE concat_ws('/', own_name, unsynced, made, restored, timeline,
      (SELECT system_identifier FROM pg_control_system() WHERE version.modification IS NULL)) END,
    concat_ws('/', own_name, unsynced, coalesce(pmesh.millis(version.change), made),
      pmesh.millis(backup.change), timeline),
    CASE WHEN kept THEN current_setting('pmesh.seats') ELSE waits_for END,
    (SELECT pmesh.millis(min(reply_time)) FROM pg_stat_replication
      WHERE sync_priority > 0 AND waits_for <> ''),
    own_name, CASE WHEN kept THEN current_setting('pmesh.started')::bigint ELSE up END,
    greatest(made, restored),
    EXISTS (SELECT FROM pmesh.tokens WHERE id = token_id AND token = token_value),
    kept OR EXISTS (SELECT FROM pmesh.unbroken WHERE since <= token_id),
    EXISTS (SELECT FROM pmesh.meanings)
  FROM pg_database d, pmesh.file('PG_VERSION') version,
    pmesh.file('backup_label.old') backup, LATERAL (SELECT
    CASE WHEN current_setting('pmesh.term', true) <> '' OR current_setting('pmesh.kept', true) = 'on'
      THEN pmesh.serving() > 0 ELSE false END AS kept,
    current_setting('cluster_name') AS own_name,
    pmesh.millis(pg_postmaster_start_time()) AS up,
    CASE WHEN current_setting('fsync') = 'off' THEN pmesh.millis(pg_postmaster_start_time()) END
      AS unsynced,
    pmesh.millis(coalesce(version.modification, (SELECT max(at) FROM pmesh.touched))) AS made,
    pmesh.millis(backup.modification) AS restored,
    left(pg_walfile_name(pg_current_wal_lsn()), 8) AS timeline,
    CASE WHEN current_setting('synchronous_commit') NOT IN ('off', 'local')
      THEN translate(current_setting('synchronous_standby_names'), E'\n', ' ')
      ELSE '' END AS waits_for) s
  WHERE datname = current_database() $$;

-- The last checkpoint, if it is one that ended a recovery or a run. A standby first has to make the
-- last one that it replayed its own.
CREATE OR REPLACE FUNCTION pmesh.recovery_checkpoint() RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    CHECKPOINT;
  END IF;
  RETURN QUERY SELECT concat_ws('/', checkpoint_lsn, pmesh.millis(checkpoint_time), next_xid)
  FROM pg_control_checkpoint() WHERE redo_lsn = checkpoint_lsn;
END $$;

-- Has every table read under its high-water label: for good, or until the doubt is lifted.
CREATE OR REPLACE FUNCTION pmesh.distrust(for_good boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pmesh.owe_sweep(rel) FROM pmesh.tables WHERE for_good AND swept <> (SELECT pmesh.here());
  IF FOUND THEN
    PERFORM pmesh.new_epoch();
  END IF;
  UPDATE pmesh.tables SET
    floor = CASE WHEN for_good THEN pmesh.merge(floor, high_water) ELSE floor END,
    doubt = CASE WHEN for_good THEN '-' ELSE pmesh.merge(doubt, high_water) END
  WHERE NOT pmesh.covers(CASE WHEN for_good THEN floor ELSE floor || ',' || doubt END, high_water);
  IF FOUND THEN
    PERFORM pmesh.new_epoch();
  END IF;
END $$;

-- Puts tables in doubt for labels that the control plane knows and they lack.
CREATE OR REPLACE FUNCTION pmesh.cast_doubt(keys text[], labels text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pmesh.tables t SET doubt = pmesh.merge(doubt, found.label)
  FROM pmesh.of_namesakes(keys, labels) found
  WHERE t.id = found.id AND NOT pmesh.covers(floor || ',' || doubt || ',-', found.label);
  IF FOUND THEN
    PERFORM pmesh.new_epoch();
  END IF;
END $$;

-- Runs with the caller's rights, which only an operator has.
CREATE OR REPLACE FUNCTION pmesh.lift_doubt() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch'));
  UPDATE pmesh.tables SET doubt = '-' WHERE doubt <> '-';
  IF FOUND THEN
    PERFORM pmesh.new_epoch();
  END IF;
END $$;

-- How far a standby must have replayed, or null if it does not follow this server.
CREATE OR REPLACE FUNCTION pmesh.position_for(standby text) RETURNS pg_lsn
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pg_current_wal_flush_lsn() FROM pg_stat_replication
  WHERE application_name = coalesce(nullif(standby, ''), 'walreceiver')
    -- An owner sees only the name.
    AND coalesce(state, 'streaming') = 'streaming' LIMIT 1 $$;
