-- Makes the settings that keep values out of the log this session's own, so that no reload changes
-- them. Only a superuser can.
CREATE OR REPLACE FUNCTION pmesh.keep_log_quiet() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config(name, quiet, false) FROM (
    {quiet-log.sql}) safe WHERE current_setting(name, true) IS NOT NULL;
  RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
  RETURN false;
END $$;
