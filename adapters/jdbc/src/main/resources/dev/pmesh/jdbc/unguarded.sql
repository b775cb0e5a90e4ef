-- Each table has a row security policy that lets only guards by, whatever rights a role has. The
-- planner evaluates it, so it costs a statement nothing. The role pmesh_guard bypasses it.

-- The roles under which guards may run, beside this schema's owner.
CREATE TABLE IF NOT EXISTS pmesh.admitted (name name PRIMARY KEY);

-- Only a superuser makes that role.
INSERT INTO pmesh.admitted SELECT rolname FROM pg_roles
WHERE rolname = 'pmesh_guard' AND (SELECT rolsuper FROM pg_roles WHERE rolname = session_user)
ON CONFLICT DO NOTHING;

CREATE OR REPLACE FUNCTION pmesh.owner() RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT nspowner FROM pg_catalog.pg_namespace WHERE nspname = 'pmesh' $$;

-- Grants rights to pmesh_guard, if that is in use. Logins keep the rights that they were given.
CREATE OR REPLACE FUNCTION pmesh.share(rights text, given boolean DEFAULT true) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pmesh.admitted JOIN pg_roles ON rolname = name WHERE name = 'pmesh_guard') THEN
    EXECUTE format(CASE WHEN given THEN 'GRANT %s TO pmesh_guard' ELSE 'REVOKE %s FROM pmesh_guard' END, rights);
  END IF;
END $$;

-- Claims to be immutable, so that it fails a statement that meets no row. Plans with a policy are
-- made anew for each role, and for each search path, of which a guard has its own.
CREATE OR REPLACE FUNCTION pmesh.unguarded(rel regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owns boolean := pg_has_role(pmesh.owner(), 'USAGE');
  admitted boolean := owns OR EXISTS (SELECT FROM pmesh.admitted WHERE name = current_user);
BEGIN
  IF admitted AND current_setting('pmesh.guard', true) IN ('on', 'wide', 'untraced') OR owns
    AND (current_setting('pmesh.operator', true) = 'on' OR current_setting('pmesh.declaration', true) <> '') THEN
    RETURN true;
  END IF;
  -- Such a role comes here only through another's view.
  IF (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user) THEN
    RETURN true;
  END IF;
  RAISE insufficient_privilege USING MESSAGE = format('%s has labelled data and answers only a guard', rel) || CASE
    WHEN owns THEN ': wrap the data source in a GuardedDataSource, or as an operator SET pmesh.operator = on'
    WHEN admitted OR pg_has_role(to_regrole('pmesh_guard'), 'MEMBER')
      THEN ': wrap the data source in a GuardedDataSource'
    ELSE ', or a role that an operator has given BYPASSRLS' END;
END $$;

-- A table is open while the policy lets clients with no guard use it. Each command that would undo its
-- closing has %s for its name.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS open boolean NOT NULL DEFAULT false, ADD IF NOT EXISTS undo text[];

-- Earlier formats kept no record.
UPDATE pmesh.tables SET undo = '{"ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY"}'
WHERE undo IS NULL AND ARRAY(SELECT polname FROM pg_policy WHERE polrelid = rel) <@ '{pmesh_guard_only}';

CREATE OR REPLACE FUNCTION pmesh.views_on(target regclass) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  SELECT DISTINCT ev_class FROM pg_depend JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND objid = r.oid
  WHERE refclassid = 'pg_class'::regclass AND refobjid = target $$;

-- The default of an open table's label column, which shows that an insert gave that no value.
-- No guard writes it, and it is a safe label if it is stored while the triggers are missing.
CREATE OR REPLACE FUNCTION pmesh.unfilled() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT '*,EAA,*' $$;

-- What a table and the views on it lack, as commands.
CREATE OR REPLACE FUNCTION pmesh.openings(target regclass) RETURNS SETOF text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  policies name[] := ARRAY(SELECT polname FROM pg_policy WHERE polrelid = target);
BEGIN
  IF (SELECT open FROM pmesh.tables WHERE rel = target) THEN
    RETURN QUERY SELECT format('ALTER TABLE %s ALTER pmesh_label SET DEFAULT %L', target, pmesh.unfilled())
    FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label' AND NOT atthasdef;
    RETURN;
  END IF;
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
  RETURN QUERY SELECT format('ALTER VIEW %s %s', v.oid::regclass,
    CASE WHEN can_invoke THEN 'SET (security_invoker = true)' ELSE 'OWNER TO pmesh_views' END)
  FROM pmesh.views_on(target) id JOIN pg_class v ON v.oid = id AND relkind = 'v',
    (SELECT current_setting('server_version_num')::int >= 150000) server (can_invoke)
  WHERE pg_has_role(relowner, 'USAGE') AND CASE
    WHEN can_invoke THEN 'security_invoker=true' <> ALL (coalesce(reloptions, '{}'))
    ELSE pg_get_userbyid(relowner) <> 'pmesh_views' AND (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
  END;
END $$;

CREATE OR REPLACE FUNCTION pmesh.close_table(target regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  command text;
BEGIN
  INSERT INTO pmesh.views AS known
  SELECT id, pmesh.names_in(id), CASE WHEN current_setting('server_version_num')::int < 150000
      THEN 'ALTER VIEW %s OWNER TO ' || replace(relowner::regrole::text, '%', '%%')
    WHEN concat(reloptions) !~* 'security_invoker=(t|y|on|1)' THEN 'ALTER VIEW %s RESET (security_invoker)' END
  FROM pmesh.views_on(target) id JOIN pg_class v ON v.oid = id AND relkind = 'v' AND pg_has_role(relowner, 'USAGE')
  ON CONFLICT (rel) DO UPDATE SET undo = coalesce(known.undo, excluded.undo);
  FOREACH command IN ARRAY ARRAY(SELECT pmesh.openings(target)) LOOP
    PERFORM pmesh.quietly(command);
  END LOOP;
END $$;

-- Turns clients with no guard away from a table that is new or open.
CREATE OR REPLACE FUNCTION pmesh.shut(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- They may have deleted rows.
  PERFORM pmesh.remember(names, columns, high_water) FROM pmesh.tables WHERE rel = target AND open;
  UPDATE pmesh.tables SET open = false, undo = ARRAY(
    SELECT 'ALTER TABLE %s DISABLE ROW LEVEL SECURITY' WHERE NOT relrowsecurity OR restored
    UNION ALL SELECT 'ALTER TABLE %s NO FORCE ROW LEVEL SECURITY' WHERE NOT relforcerowsecurity OR restored
    UNION ALL SELECT 'GRANT ' || privilege_type || part || ' ON %s TO PUBLIC' FROM (
      SELECT relacl, '' UNION ALL SELECT attacl, replace(format(' (%I)', attname), '%', '%%')
      FROM pg_attribute WHERE attrelid = target) rights (acl, part), aclexplode(acl) WHERE grantee = 0)
  FROM pg_class c,
    (SELECT ARRAY(SELECT polname FROM pg_policy WHERE polrelid = target) = '{pmesh_guard_only}') own (restored)
  WHERE rel = target AND c.oid = target;
  EXECUTE format('REVOKE ALL ON %s FROM PUBLIC', target);
  PERFORM pmesh.quietly(format('ALTER TABLE %s ALTER pmesh_label DROP DEFAULT', target))
  FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label' AND atthasdef;
  PERFORM pmesh.close_table(part) FROM unnest(pmesh.parts(target)) part
  WHERE part = target OR pmesh.is_plain_partition(part);
END $$;

-- Undoes a table's closing, once. What its owner has set since then stays.
CREATE OR REPLACE FUNCTION pmesh.reopen(target regclass) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  policies name[] := ARRAY(SELECT polname FROM pg_policy WHERE polrelid = target);
  gained_policy boolean := 'pmesh_guard_only' = ANY (policies) AND NOT policies <@ '{pmesh_guard_only, pmesh_guard_too}';
  command text;
BEGIN
  PERFORM pmesh.quietly(format(
    'DROP POLICY IF EXISTS pmesh_guard_only ON %1$s; DROP POLICY IF EXISTS pmesh_guard_too ON %1$s', target));
  PERFORM pmesh.quietly(format('DROP POLICY %I ON %s', polname, polrelid::regclass) || CASE polname
    WHEN 'pmesh_guard_too' THEN ''
    ELSE format('; ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY', polrelid::regclass) END)
  FROM pg_policy WHERE polrelid = ANY (pmesh.parts(target)) AND polname IN ('pmesh_guard_only', 'pmesh_guard_too');
  UPDATE pmesh.tables SET open = true WHERE rel = target AND NOT open;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  FOREACH command IN ARRAY ARRAY(
    SELECT pmesh.openings(target)
    UNION ALL SELECT format(unnest(undo), target) FROM pmesh.tables WHERE rel = target
    UNION ALL SELECT format(v.undo, v.rel) FROM pmesh.views v WHERE v.undo IS NOT NULL
      AND v.rel IN (SELECT pmesh.views_on(target))
      AND v.rel NOT IN (SELECT pmesh.views_on(rel) FROM pmesh.tables WHERE NOT open))
  LOOP
    CONTINUE WHEN gained_policy AND command LIKE '% ROW LEVEL SECURITY';
    BEGIN
      PERFORM pmesh.quietly(command);
    EXCEPTION WHEN undefined_column THEN
      -- A grant on one that has gone since.
    END;
  END LOOP;
END $$;
