-- Lets the other files run again on a schema that is there.

SET LOCAL pmesh.busy = on;

-- An owner cannot drop those that a superuser added. The setting above silences them.
DO $$
BEGIN
  DROP EVENT TRIGGER IF EXISTS pmesh_before_alter;
  DROP EVENT TRIGGER IF EXISTS pmesh_alter;
  DROP EVENT TRIGGER IF EXISTS pmesh_column_rewrite;
  DROP EVENT TRIGGER IF EXISTS pmesh_drop;
  DROP EVENT TRIGGER IF EXISTS pmesh_ddl;
EXCEPTION WHEN insufficient_privilege THEN
END $$;

DROP FUNCTION IF EXISTS pmesh.unchanged(regclass[]), pmesh.require_seen;
