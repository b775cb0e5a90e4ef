-- A migration may set session_replication_role, under which only such triggers fire.
DO $$
DECLARE
  own name;
BEGIN
  FOR own IN SELECT evtname FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
    WHERE pronamespace = 'pmesh'::regnamespace AND evtenabled = 'O'
  LOOP
    EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', own);
  END LOOP;
END $$;
