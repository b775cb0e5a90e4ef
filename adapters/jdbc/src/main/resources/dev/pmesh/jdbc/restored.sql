-- A dump knows nothing of later tightenings and erasures, so it brings no table back open.

CREATE OR REPLACE FUNCTION pmesh.shut_restored() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target regclass;
BEGIN
  FOR target IN SELECT rel FROM pmesh.tables WHERE open AND pmesh.is_from_dump(rel) LOOP
    PERFORM pmesh.shut(target);
    UPDATE pmesh.tables SET swept = 'dumped ' || gen_random_uuid() WHERE rel = target;
  END LOOP;
END $$;

-- A restore refreshes it last of all, when the tables have their own grants and row security.
CREATE MATERIALIZED VIEW IF NOT EXISTS pmesh.restored AS SELECT pmesh.shut_restored()::text AS unused;
