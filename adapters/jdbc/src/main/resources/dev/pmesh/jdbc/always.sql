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
  -- From PostgreSQL 17 it may also set event_triggers, under which none does.
  IF FOUND OR EXISTS (SELECT FROM pmesh.tables JOIN pg_class c ON c.oid = rel
    WHERE pmesh.name_of(rel) <> ALL (names) OR columns - ARRAY(SELECT pmesh.columns_of(rel)) <> '{}') THEN
    -- Where a table has fewer columns, any may be one that has gone, under a dropped one's name.
    UPDATE pmesh.tables t SET columns = (
      SELECT jsonb_object_agg(kept.key, kept.value || (
        SELECT jsonb_agg(former)
        FROM jsonb_each(t.columns) gone, jsonb_array_elements(gone.value || to_jsonb(gone.key)) former
        WHERE gone.key NOT IN (SELECT pmesh.columns_of(rel))))
      FROM jsonb_each(t.columns) kept)
    WHERE EXISTS (SELECT FROM pg_class WHERE oid = rel)
      AND (SELECT count(*) FROM jsonb_each(columns)) > (SELECT count(*) FROM pmesh.columns_of(rel));
    PERFORM pmesh.follow(rel, true) FROM pmesh.tables WHERE EXISTS (SELECT FROM pg_class WHERE oid = rel);
    PERFORM pmesh.new_epoch();
  END IF;
END $$;
