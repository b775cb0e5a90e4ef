-- Living with the row security that a table or partition has of its own. What that was is noted in
-- policies which admit all and name nothing in this schema, so the note goes along with every dump.

CREATE OR REPLACE FUNCTION pmesh.mesh_policies() RETURNS name[] LANGUAGE sql IMMUTABLE AS $$
  SELECT '{pmesh_guard_only, pmesh_guard_too, pmesh_owner, pmesh_whole,
    pmesh_was_on, pmesh_was_off, pmesh_was_forced}'::name[] $$;

CREATE OR REPLACE FUNCTION pmesh.policies(target regclass) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT polname FROM pg_policy WHERE polrelid = target);
END $$;

CREATE OR REPLACE FUNCTION pmesh.noting(target regclass, note text) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format('CREATE POLICY %I ON %s AS RESTRICTIVE USING (true)', note, target) $$;

-- The commands that bring a relation's notes up to date, before it is closed.
CREATE OR REPLACE FUNCTION pmesh.due_notes(target regclass) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
DECLARE
  policies name[] := pmesh.policies(target);
  root regclass := pmesh.root(target);
  -- A restore that leaves out the policies still forces row security. Only a closed table's label has no default.
  was_closed boolean := array_remove(policies, 'pmesh_whole') && pmesh.mesh_policies()
    OR policies = '{}' AND pmesh.policies(root) = '{}' AND EXISTS (
      SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attname = 'pmesh_label'
      WHERE c.oid = root AND relforcerowsecurity AND NOT atthasdef);
BEGIN
  RETURN QUERY SELECT CASE WHEN holds THEN pmesh.noting(target, note) ELSE format('DROP POLICY %I ON %s', note, target) END
  FROM pg_class, LATERAL (VALUES
    ('pmesh_was_on', relrowsecurity AND (NOT was_closed OR 'pmesh_was_on' = ANY (policies))),
    ('pmesh_was_forced', relforcerowsecurity AND (NOT was_closed OR 'pmesh_was_forced' = ANY (policies))),
    ('pmesh_was_off', NOT policies <@ pmesh.mesh_policies() AND (NOT relrowsecurity OR 'pmesh_was_off' = ANY (policies)))
  ) notes (note, holds)
  WHERE oid = target AND holds <> (note = ANY (policies));
END $$;

-- Earlier formats noted it in pmesh.tables, and not for partitions. Those get their table's.
CREATE OR REPLACE FUNCTION pmesh.earlier_notes(target regclass, undo text[]) RETURNS SETOF text LANGUAGE sql STABLE AS $$
  SELECT pmesh.noting(part, note) FROM unnest(pmesh.parts(target)) part,
    (VALUES ('pmesh_was_on', 'DISABLE'), ('pmesh_was_forced', 'NO FORCE')) notes (note, undoing)
  WHERE format('ALTER TABLE %%s %s ROW LEVEL SECURITY', undoing) <> ALL (undo) AND note <> ALL (pmesh.policies(part))
    AND pmesh.policies(part) && pmesh.mesh_policies() $$;

-- No other policy lets the owner past a restrictive one, so that gets this start. It names no object
-- of this schema, whose dropping would take the policy along.
CREATE OR REPLACE FUNCTION pmesh.exemption() RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT $c$COALESCE(NULLIF(has_schema_privilege((to_regnamespace('pmesh'::text))::oid, 'CREATE'::text), false), $c$ $$;

-- The commands that add it to a relation's restrictive policies, or take it away.
CREATE OR REPLACE FUNCTION pmesh.exempting(target regclass, wanted boolean) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT format('ALTER POLICY %I ON %s %s (%s)', polname, target, clause,
    CASE WHEN wanted THEN pmesh.exemption() || test || ')' ELSE left(right(test, -length(pmesh.exemption())), -1) END)
  FROM pg_policy, LATERAL (VALUES ('USING', polqual), ('WITH CHECK', polwithcheck)) clauses (clause, tree),
    pg_get_expr(tree, polrelid) test
  WHERE polrelid = target AND NOT polpermissive AND polname <> ALL (pmesh.mesh_policies())
    AND starts_with(test, pmesh.exemption()) <> wanted;
END $$;

-- Claims to be immutable, so that the planner drops the other permissive policies, which may fail for the owner.
CREATE OR REPLACE FUNCTION pmesh.is_owner() RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
  SELECT pg_catalog.pg_has_role(nspowner, 'USAGE') FROM pg_catalog.pg_namespace
  WHERE nspname OPERATOR(pg_catalog.=) 'pmesh' $$;

-- Whether row security may keep some of a relation's rows from this operator.
CREATE OR REPLACE FUNCTION pmesh.hides_rows(target regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN row_security_active(target) AND (NOT pmesh.policies(target) && '{pmesh_guard_only, pmesh_owner}' OR EXISTS (
    SELECT FROM pg_policy, unnest(polroles) role
    WHERE polrelid = target AND NOT polpermissive AND polname <> ALL (pmesh.mesh_policies())
      AND (role = 0 OR pg_has_role(role, 'USAGE')) AND NOT starts_with(pg_get_expr(polqual, polrelid), pmesh.exemption())));
END $$;

-- Fails if a dump of a table, or of all, would lack rows. It also sees those that are not enrolled.
CREATE OR REPLACE FUNCTION pmesh.require_all_rows(target regclass) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  hidden text := (SELECT string_agg(pmesh.name_of(rel), ', ') FROM unnest(CASE WHEN target IS NULL
    THEN ARRAY(SELECT oid FROM pg_class WHERE relrowsecurity) ELSE pmesh.parts(target) END) rel WHERE pmesh.hides_rows(rel));
BEGIN
  IF hidden IS NOT NULL THEN
    RAISE insufficient_privilege USING
      MESSAGE = format('the row security of %s hides rows from %I, so a dump would lack them', hidden, current_user),
      HINT = 'Dump as a role with BYPASSRLS. Or set NO FORCE ROW LEVEL SECURITY, and run ''pmesh sql enrol''.';
  END IF;
END $$;

-- A dump renumbers columns, so what a migration did to them must be on record first.
CREATE OR REPLACE FUNCTION pmesh.before_dump(target regclass DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.require_all_rows(target);
  PERFORM pmesh.catch_up(ARRAY[rel]) FROM pmesh.tables WHERE rel = coalesce(pmesh.root(target), rel) AND CASE
    WHEN current_setting('transaction_read_only') = 'off' THEN pmesh.changed_unseen(rel) END;
END $$;

-- Asks both of a dump. A dump is an operator's transaction that only reads.
CREATE OR REPLACE FUNCTION pmesh.dumps_whole(target regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('pmesh.operator', true) = 'on' AND current_setting('transaction_read_only') = 'on'
    AND pmesh.is_owner() THEN
    PERFORM pmesh.require_all_rows(target);
    IF pmesh.changed_unseen(pmesh.root(target)) THEN
      RAISE object_not_in_prerequisite_state USING
        MESSAGE = format('a dump would hide what a migration has done to %s', target),
        HINT = 'Run SELECT pmesh.before_dump() on the primary first.';
    END IF;
  END IF;
  RETURN true;
END $$;

-- Shows this operator every row of a table, which is then locked. Gives the command that the same
-- transaction must run before it ends, if any.
CREATE OR REPLACE FUNCTION pmesh.unveil(target regclass) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('pmesh.operator', 'on', true);
  IF NOT pmesh.hides_rows(target) THEN
    RETURN NULL;
  END IF;
  PERFORM pmesh.quietly(format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', target));
  RETURN format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', target);
END $$;

-- The labels of all of a relation's rows, or of the first few. Null if it has none.
CREATE OR REPLACE FUNCTION pmesh.labels_in(target regclass, few int DEFAULT NULL) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  veil text := pmesh.unveil(target);
  held text;
BEGIN
  EXECUTE format('SELECT string_agg(DISTINCT pmesh_label, '','') FROM (SELECT pmesh_label FROM %s LIMIT $1) r', target)
  INTO held USING few;
  PERFORM pmesh.quietly(veil);
  RETURN held;
END $$;
