-- A service's role has no rights until a guard switches it to pmesh_guard. Other roles may have
-- some, as owners or by grants. So each table also has a row security policy, which the planner
-- evaluates first, and which names the cure. Guards bypass it.

-- Claims to be immutable, so that it fails a statement that meets no row. Plans with a policy are
-- made anew for each role.
CREATE OR REPLACE FUNCTION pmesh.unguarded(rel regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- Such a role comes here only through a view of pmesh_views.
  IF (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user) THEN
    RETURN true;
  END IF;
  RAISE insufficient_privilege USING MESSAGE = format('%s has labelled data and answers only a guard', rel)
    || CASE WHEN pg_has_role('pmesh_guard', 'MEMBER') THEN ': wrap the data source in a GuardedDataSource'
      ELSE ', or a role that an operator has given BYPASSRLS' END;
END $$;

-- What a table and the views on it lack, as commands.
CREATE OR REPLACE FUNCTION pmesh.openings(target regclass) RETURNS SETOF text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  policies name[] := ARRAY(SELECT polname FROM pg_policy WHERE polrelid = target);
BEGIN
  RETURN QUERY SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY', target)
  FROM pg_class WHERE oid = target AND NOT (relrowsecurity AND relforcerowsecurity);
  -- The server evaluates a restrictive policy only beside a permissive one.
  IF policies = '{}' THEN
    RETURN NEXT format('CREATE POLICY pmesh_guard_only ON %s USING (pmesh.unguarded(%1$L))', target);
  ELSIF policies <> '{pmesh_guard_only}' AND 'pmesh_guard_too' <> ALL (policies) THEN
    RETURN NEXT format(
      'CREATE POLICY pmesh_guard_too ON %s AS RESTRICTIVE USING (pmesh.unguarded(%1$L))', target);
  END IF;
  -- A view reads as its owner. PostgreSQL 14 cannot change that, so there it gets one with no powers.
  RETURN QUERY SELECT DISTINCT format('ALTER VIEW %s %s', v.oid::regclass,
    CASE WHEN can_invoke THEN 'SET (security_invoker = true)' ELSE 'OWNER TO pmesh_views' END)
  FROM pg_depend JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND objid = r.oid
  JOIN pg_class v ON v.oid = ev_class AND relkind = 'v',
    (SELECT current_setting('server_version_num')::int >= 150000) server (can_invoke)
  WHERE refclassid = 'pg_class'::regclass AND refobjid = target AND CASE WHEN can_invoke
    THEN 'security_invoker=true' <> ALL (coalesce(reloptions, '{}'))
    ELSE pg_get_userbyid(relowner) <> 'pmesh_views' END;
END $$;

CREATE OR REPLACE FUNCTION pmesh.close_table(target regclass) RETURNS void
LANGUAGE plpgsql SET pmesh.busy = on AS $$
DECLARE
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(SELECT pmesh.openings(target)) LOOP
    EXECUTE command;
  END LOOP;
END $$;
