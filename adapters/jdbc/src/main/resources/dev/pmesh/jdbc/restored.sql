-- A dump knows nothing of later tightenings and erasures, so it brings no table back open.

-- A guard calls this too, for a database whose files were put back.
CREATE OR REPLACE FUNCTION pmesh.shut_returned(table_id int) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pmesh.shut(rel), pmesh.new_epoch() FROM pmesh.tables WHERE id = table_id AND open;
  UPDATE pmesh.tables SET swept = 'dumped ' || gen_random_uuid() WHERE id = table_id;
END $$;

CREATE OR REPLACE FUNCTION pmesh.shut_restored() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_id int;
BEGIN
  FOR table_id IN SELECT id FROM pmesh.tables WHERE open AND pmesh.is_from_dump(rel) LOOP
    PERFORM pmesh.shut_returned(table_id);
  END LOOP;
END $$;

-- A restore refreshes it last of all, when the tables have their own grants and row security.
CREATE MATERIALIZED VIEW IF NOT EXISTS pmesh.restored AS SELECT pmesh.shut_restored()::text AS unused;
