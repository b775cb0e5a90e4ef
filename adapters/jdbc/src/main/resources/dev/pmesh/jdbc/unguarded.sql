-- A service's role has no rights until a guard switches it to pmesh_guard. On its own, that would
-- tell a client without a guard only "permission denied". So each table also has a row security
-- policy, which the planner evaluates first, and which names the cure. Guards bypass it.

-- Claims to be immutable, so that it fails a statement that meets no row. Plans with a policy are
-- made anew for each role. It stops other roles too once the database is closed, which its triggers show.
CREATE OR REPLACE FUNCTION pmesh.unguarded(rel regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_user <> 'pmesh_guard' AND pg_has_role('pmesh_guard', 'MEMBER') THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      '%s has labelled data and answers only a guard: wrap the data source in a GuardedDataSource',
      rel);
  ELSIF current_user <> 'pmesh_guard' AND EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid = rel AND tgname = 'pmesh_bypass' AND NOT tgisinternal) THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      '%s has labelled data and answers only a guard, or a role that an operator has given BYPASSRLS',
      rel);
  END IF;
  RETURN NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = rel AND polname <> 'pmesh_guard_only');
END $$;

CREATE OR REPLACE FUNCTION pmesh.close_table(target regclass) RETURNS void
LANGUAGE plpgsql SET pmesh.busy = on AS $$
BEGIN
  IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = target) THEN
    EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', target);
    IF NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = target) THEN
      EXECUTE format('CREATE POLICY pmesh_guard_only ON %s USING (pmesh.unguarded(%L))',
        target, target);
    END IF;
  END IF;
END $$;
