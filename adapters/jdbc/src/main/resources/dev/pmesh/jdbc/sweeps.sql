-- Telling the tables into which a restore may have brought erased members' rows back.

-- Names this copy of the schema, which a dump does not keep, and then this run of the server.
CREATE OR REPLACE FUNCTION pmesh.here() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('%s/%s %s', system_identifier, 'pmesh.tables'::regclass::oid,
    extract(epoch FROM pg_postmaster_start_time())) FROM pg_control_system() $$;

-- Where the table was last known to have no such rows. One of an earlier format may be from a dump.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS swept text NOT NULL DEFAULT '';
ALTER TABLE pmesh.tables ALTER swept SET DEFAULT pmesh.here();

-- Each return of rows has a value of its own, so that no sweep which began before it counts.
CREATE OR REPLACE FUNCTION pmesh.owe_sweep(target regclass) RETURNS void LANGUAGE sql AS $$
  UPDATE pmesh.tables SET swept = gen_random_uuid() WHERE rel = target $$;

CREATE OR REPLACE FUNCTION pmesh.unswept() RETURNS TABLE (id int, swept text) LANGUAGE sql STABLE AS $$
  SELECT id, swept FROM pmesh.tables
  WHERE split_part(swept, ' ', 1) <> (SELECT split_part(pmesh.here(), ' ', 1)) $$;

CREATE OR REPLACE FUNCTION pmesh.note_sweeps(owed text[], patient boolean) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  UPDATE pmesh.tables SET swept = (SELECT pmesh.here())
  WHERE id || ' ' || swept = ANY (owed) AND (patient OR id IN (
    SELECT id FROM pmesh.tables WHERE id || ' ' || swept = ANY (owed) FOR NO KEY UPDATE SKIP LOCKED)) $$;
