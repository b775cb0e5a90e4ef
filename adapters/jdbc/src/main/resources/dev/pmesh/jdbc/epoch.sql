-- Gives the schema a new stamp.

SELECT pg_advisory_xact_lock(hashtext('pmesh.epoch')), set_config('pmesh.busy', 'on', true);

-- Runs a command of the mesh's own, which its event triggers pass over.
CREATE OR REPLACE FUNCTION pmesh.quietly(command text) RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
  was text := coalesce(current_setting('pmesh.busy', true), '');
BEGIN
  PERFORM set_config('pmesh.busy', 'on', true);
  EXECUTE command;
  PERFORM set_config('pmesh.busy', was, true);
END $$;

CREATE OR REPLACE FUNCTION pmesh.new_epoch() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch'));
  PERFORM pmesh.quietly(format(
    'CREATE OR REPLACE FUNCTION pmesh.at(stamp text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS %L',
    format('BEGIN RETURN pmesh.expect(stamp, %L); END', left(md5(gen_random_uuid()::text), 16))));
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  -- An extension's script may replace only its own functions. Its command ends with a new stamp.
  IF SQLERRM NOT LIKE '%pmesh.at(text)%' THEN
    RAISE;
  END IF;
END $$;
