-- Restoring a dump over the database drops each object that the dump has, and then this schema. One
-- that an earlier release made knows neither the later objects nor this trigger, which removes them.
CREATE OR REPLACE FUNCTION pmesh.on_drop_schema() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_query() ~ '^\s*DROP SCHEMA (IF EXISTS )?pmesh;?\s*$'
    AND to_regclass('pmesh.tables') IS NULL THEN
    DROP EVENT TRIGGER pmesh_drop_schema;
    DROP SCHEMA pmesh CASCADE;
    CREATE SCHEMA pmesh;
  END IF;
END $$;

DROP EVENT TRIGGER IF EXISTS pmesh_drop_schema;
CREATE EVENT TRIGGER pmesh_drop_schema ON ddl_command_start WHEN TAG IN ('DROP SCHEMA')
EXECUTE FUNCTION pmesh.on_drop_schema();
ALTER EVENT TRIGGER pmesh_drop_schema ENABLE ALWAYS;
