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
  owns boolean := pmesh.is_owner();
  admitted boolean := owns OR EXISTS (SELECT FROM pmesh.admitted WHERE name = current_user);
BEGIN
  IF admitted AND current_setting('pmesh.guard', true) IN ('on', 'wide', 'untraced') THEN
    RETURN true;
  ELSIF owns AND (current_setting('pmesh.operator', true) = 'on' OR current_setting('pmesh.declaration', true) <> '') THEN
    IF current_setting('transaction_read_only') = 'off' THEN
      PERFORM pmesh.require_declared(rel);
    END IF;
    RETURN pmesh.dumps_whole(rel);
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

-- A table is open while the policy lets clients with no guard use it. Each command that would give
-- back a public grant has %s for its name.
ALTER TABLE pmesh.tables ADD IF NOT EXISTS open boolean NOT NULL DEFAULT false, ADD IF NOT EXISTS undo text[];

SELECT pmesh.quietly(command) FROM unnest(ARRAY(
  SELECT pmesh.earlier_notes(rel, undo) FROM pmesh.tables JOIN pg_class c ON c.oid = rel
  WHERE NOT open AND EXISTS (SELECT FROM pmesh.installation WHERE version < 6))) command;

CREATE OR REPLACE FUNCTION pmesh.views_on(target regclass) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  SELECT DISTINCT ev_class FROM pg_depend JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND objid = r.oid
  WHERE refclassid = 'pg_class'::regclass AND refobjid = target $$;

-- The default of an open table's label column, which shows that an insert gave that no value.
-- No guard writes it, and it is a safe label if it is stored while the triggers are missing.
CREATE OR REPLACE FUNCTION pmesh.unfilled() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT '*,EAA,*' $$;

-- What a table or partition and the views on it lack, as commands.
CREATE OR REPLACE FUNCTION pmesh.openings(target regclass) RETURNS SETOF text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  policies name[] := pmesh.policies(target);
  has_own boolean := NOT policies <@ pmesh.mesh_policies();
  own record;
BEGIN
  SELECT relrowsecurity AS enabled, relrowsecurity AND relforcerowsecurity AS forced INTO own FROM pg_class WHERE oid = target;
  IF (SELECT open FROM pmesh.tables WHERE rel = pmesh.root(target)) THEN
    RETURN QUERY SELECT format('ALTER TABLE %s ALTER pmesh_label SET DEFAULT %L', target, pmesh.unfilled())
    FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label' AND NOT atthasdef
    UNION ALL SELECT format('CREATE POLICY pmesh_whole ON %s USING (NOT pmesh.dumps_whole(%1$L))', target)
    WHERE own.forced AND 'pmesh_whole' <> ALL (policies);
    RETURN;
  END IF;
  IF NOT own.forced THEN
    RETURN NEXT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY', target);
  END IF;
  -- The server evaluates a restrictive policy only beside a permissive one.
  IF NOT (has_own AND own.enabled) AND 'pmesh_guard_only' <> ALL (policies) THEN
    RETURN NEXT format('CREATE POLICY pmesh_guard_only ON %s USING (pmesh.unguarded(%1$L))', target);
  END IF;
  IF has_own AND 'pmesh_guard_too' <> ALL (policies) THEN
    RETURN NEXT format('CREATE POLICY pmesh_guard_too ON %s AS RESTRICTIVE USING (pmesh.unguarded(%1$L))', target);
  END IF;
  -- The owner goes on passing the policies that only enrolment has forced on it.
  IF has_own AND 'pmesh_was_forced' <> ALL (policies) THEN
    RETURN QUERY SELECT pmesh.exempting(target, true)
    UNION ALL SELECT format('CREATE POLICY pmesh_owner ON %s USING (pmesh.is_owner())', target)
    WHERE 'pmesh_owner' <> ALL (policies);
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
  FOREACH command IN ARRAY ARRAY(SELECT pmesh.due_notes(target)
    WHERE NOT EXISTS (SELECT FROM pmesh.tables WHERE rel = pmesh.root(target) AND open))
  LOOP
    PERFORM pmesh.quietly(command);
  END LOOP;
  FOREACH command IN ARRAY ARRAY(SELECT pmesh.openings(target)) LOOP
    PERFORM pmesh.quietly(command);
  END LOOP;
END $$;

-- The relations that are closed and opened with a table, which comes last.
CREATE OR REPLACE FUNCTION pmesh.closable(target regclass) RETURNS SETOF regclass LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  RETURN QUERY SELECT part::regclass FROM unnest((pmesh.parts(target))[2:]) part WHERE pmesh.is_plain_partition(part)
  UNION ALL SELECT oid::regclass FROM pg_class WHERE oid = target;
END $$;

-- The enrolled tables and partitions that lack something. Enrolment mends them, and the doctor names them.
CREATE OR REPLACE FUNCTION pmesh.ajar() RETURNS SETOF regclass LANGUAGE sql STABLE AS $$
  SELECT part FROM pmesh.tables, pmesh.closable(rel) part WHERE EXISTS (SELECT FROM pmesh.openings(part)) $$;

-- Turns clients with no guard away from a table that is new or open.
CREATE OR REPLACE FUNCTION pmesh.shut(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- They may have deleted rows.
  PERFORM pmesh.remember(names, columns, high_water) FROM pmesh.tables WHERE rel = target AND open;
  UPDATE pmesh.tables SET open = false, undo = ARRAY(
    SELECT 'GRANT ' || privilege_type || part || ' ON %s TO PUBLIC' FROM (
      SELECT relacl, '' UNION ALL SELECT attacl, replace(format(' (%I)', attname), '%', '%%')
      FROM pg_attribute WHERE attrelid = target) rights (acl, part), aclexplode(acl) WHERE grantee = 0)
  FROM pg_class c WHERE rel = target AND c.oid = target;
  EXECUTE format('REVOKE ALL ON %s FROM PUBLIC', target);
  PERFORM pmesh.close_table(part) FROM pmesh.closable(target) part;
  PERFORM pmesh.quietly(format('ALTER TABLE %s ALTER pmesh_label DROP DEFAULT', target))
  FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label' AND atthasdef;
END $$;

-- Gives one relation its own row security back. One that has gained a policy since it was closed stays as it is.
CREATE OR REPLACE FUNCTION pmesh.unclose(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  policies name[] := pmesh.policies(target);
  in_use boolean := NOT policies <@ pmesh.mesh_policies() AND 'pmesh_was_off' <> ALL (policies);
  gained boolean := in_use AND 'pmesh_guard_only' = ANY (policies);
  closed boolean := policies && '{pmesh_guard_only, pmesh_guard_too}';
BEGIN
  PERFORM pmesh.quietly(command) FROM unnest(ARRAY(
    SELECT format('DROP POLICY %I ON %s', name, target) FROM unnest(policies) name WHERE name = ANY (pmesh.mesh_policies())
    UNION ALL SELECT pmesh.exempting(target, false)
    UNION ALL SELECT format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', target)
    WHERE closed AND NOT in_use AND 'pmesh_was_on' <> ALL (policies)
    UNION ALL SELECT format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', target)
    WHERE closed AND NOT gained AND 'pmesh_was_forced' <> ALL (policies))) command;
END $$;

-- Undoes a table's closing, once. What its owner has set since then stays.
CREATE OR REPLACE FUNCTION pmesh.reopen(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  command text;
BEGIN
  PERFORM pmesh.unclose(part) FROM pmesh.closable(target) part;
  UPDATE pmesh.tables SET open = true WHERE rel = target AND NOT open;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  FOREACH command IN ARRAY ARRAY(
    SELECT pmesh.openings(pmesh.closable(target))
    -- Earlier formats kept the row security there too.
    UNION ALL SELECT format(given, target) FROM pmesh.tables, unnest(undo) given WHERE rel = target AND given ^@ 'GRANT')
  LOOP
    BEGIN
      PERFORM pmesh.quietly(command);
    EXCEPTION WHEN undefined_column THEN
      -- A grant on one that has gone since.
    END;
  END LOOP;
  FOR command IN
    UPDATE pmesh.views v SET undo = NULL FROM pmesh.views was
    WHERE was.rel = v.rel AND v.rel IN (SELECT pmesh.views_on(pmesh.closable(target))) AND NOT EXISTS (
      SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass)
      JOIN pmesh.tables t ON t.rel = pmesh.root(refobjid) WHERE ev_class = v.rel AND NOT open)
    RETURNING format(was.undo, v.rel)
  LOOP
    PERFORM pmesh.quietly(command);
  END LOOP;
END $$;

-- The tables that have labels and are not enrolled, as after a restore or the detaching of a partition.
CREATE OR REPLACE FUNCTION pmesh.strays() RETURNS SETOF regclass LANGUAGE sql STABLE AS $$
  SELECT c.oid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attname = 'pmesh_label'
  WHERE relkind IN ('r', 'p') AND relpersistence <> 't'
    AND NOT EXISTS (SELECT FROM pmesh.tables WHERE rel = c.oid)
    AND NOT EXISTS (SELECT FROM pmesh.tables WHERE rel = pmesh.root(c.oid)) $$;

-- The relations that hold or show labelled data, and are not open.
CREATE OR REPLACE FUNCTION pmesh.labelled() RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  WITH RECURSIVE labelled (rel) AS (
    SELECT unnest(pmesh.parts(rel)) FROM pmesh.tables WHERE NOT open
    UNION SELECT pmesh.strays()::oid
    UNION SELECT 'pmesh.tombstones'::regclass::oid
    UNION SELECT way FROM labelled JOIN (
      -- A view reads with its owner's rights.
      SELECT refobjid, ev_class FROM pg_depend JOIN pg_rewrite r ON classid = r.tableoid AND objid = r.oid
      WHERE refclassid = 'pg_class'::regclass
      -- A read of a parent needs no rights on its children.
      UNION ALL SELECT inhrelid, inhparent FROM pg_inherits) ways (target, way) ON target = rel)
  TABLE labelled $$;
