-- Gives the schema a new stamp.

SELECT pg_advisory_xact_lock(hashtext('pmesh.epoch')), set_config('pmesh.busy', 'on', true);

CREATE OR REPLACE FUNCTION pmesh.new_epoch() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  was text := coalesce(current_setting('pmesh.busy', true), '');
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch')), set_config('pmesh.busy', 'on', true);
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pmesh.at(stamp text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS %L',
    format('BEGIN RETURN pmesh.expect(stamp, %L); END', left(md5(gen_random_uuid()::text), 16)));
  PERFORM set_config('pmesh.busy', was, true);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  -- An extension's script may replace only its own functions. Its command ends with a new stamp.
  IF SQLERRM NOT LIKE '%pmesh.at(text)%' THEN
    RAISE;
  END IF;
END $$;
