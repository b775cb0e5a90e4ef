-- Event triggers stop or trace a migration while it runs. PostgreSQL leaves them to superusers.
-- Without them, guards find out afterwards, and refuse what they cannot trace.
DO $$
DECLARE
  own record;
BEGIN
  FOR own IN SELECT * FROM pmesh.lacking_events() LOOP
    EXECUTE format('DROP EVENT TRIGGER IF EXISTS %1$I; CREATE EVENT TRIGGER %1$I ON %2$s EXECUTE FUNCTION pmesh.%3$I();
      ALTER EVENT TRIGGER %1$I ENABLE ALWAYS', own.name, own.event, own.function);
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
END $$;
