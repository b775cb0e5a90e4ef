-- What the programs and dumps of earlier formats meet.

CREATE OR REPLACE FUNCTION pmesh.turn_away(OUT version int, OUT name text, OUT migrated boolean)
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING
    MESSAGE = 'the database is in a later format: upgrade Purpose Mesh in this program';
END $$;

-- Their guards and commands read this first.
CREATE OR REPLACE VIEW pmesh.state AS SELECT * FROM pmesh.turn_away();

-- A dump of all their data must be noticed as one of this format is.
CREATE OR REPLACE FUNCTION pmesh.on_earlier_state() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO pmesh.installation TABLE pmesh.installation;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER reload INSTEAD OF INSERT ON pmesh.state
FOR EACH ROW EXECUTE FUNCTION pmesh.on_earlier_state();

-- Restoring a dump over the database drops each object that the dump has, and then this schema. One
-- that an earlier release made knows neither the later objects nor this trigger, which removes them.
CREATE OR REPLACE FUNCTION pmesh.on_earlier_dump() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_query() ~ '^\s*DROP TABLE (IF EXISTS )?pmesh\.state;?\s*$' THEN
    SET LOCAL pmesh.busy = on;
    DROP VIEW pmesh.state;
    ALTER TABLE pmesh.installation RENAME TO state;
  ELSIF current_query() ~ '^\s*DROP SCHEMA (IF EXISTS )?pmesh;?\s*$'
    AND to_regclass('pmesh.tables') IS NULL THEN
    SET LOCAL pmesh.busy = on;
    DROP EVENT TRIGGER pmesh_earlier_dump;
    DROP SCHEMA pmesh CASCADE;
    CREATE SCHEMA pmesh;
  END IF;
END $$;
