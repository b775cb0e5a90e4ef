-- Who may use the schema pmesh, once all of it is there.

CREATE OR REPLACE FUNCTION pmesh.let_in(role name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO pmesh.admitted VALUES (role) ON CONFLICT DO NOTHING;
  EXECUTE format('GRANT USAGE ON SCHEMA pmesh TO %1$I;
    GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pmesh TO %1$I;
    GRANT SELECT ON ALL TABLES IN SCHEMA pmesh TO %1$I;
    GRANT INSERT, UPDATE, DELETE ON pmesh.tombstones, pmesh.asking TO %1$I;
    GRANT SELECT, UPDATE ON %2$s TO %1$I',
    role, (SELECT string_agg(pmesh.delete_bits(n)::text, ', ') FROM generate_series(0, 31) n));
END $$;

CREATE OR REPLACE FUNCTION pmesh.shut_out(role name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM pmesh.admitted WHERE name = role;
  IF FOUND AND EXISTS (SELECT FROM pg_roles WHERE rolname = role AND oid <> pmesh.owner()) THEN
    EXECUTE format('REVOKE ALL ON ALL FUNCTIONS IN SCHEMA pmesh FROM %1$I;
      REVOKE ALL ON ALL TABLES IN SCHEMA pmesh FROM %1$I;
      REVOKE ALL ON ALL SEQUENCES IN SCHEMA pmesh FROM %1$I; REVOKE ALL ON SCHEMA pmesh FROM %1$I', role);
  END IF;
END $$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA pmesh FROM PUBLIC;
SELECT pmesh.let_in(name) FROM pmesh.admitted JOIN pg_roles ON rolname = name;

-- An admitted login has these rights without a guard too.
ALTER TABLE pmesh.tombstones ENABLE ROW LEVEL SECURITY;
DROP POLICY IF EXISTS pmesh_guard_only ON pmesh.tombstones;
CREATE POLICY pmesh_guard_only ON pmesh.tombstones USING (pmesh.unguarded('pmesh.tombstones'));

-- What tells others why they are turned away.
GRANT USAGE ON SCHEMA pmesh TO PUBLIC;
GRANT EXECUTE ON FUNCTION pmesh.unguarded, pmesh.owner, pmesh.lacks_guard, pmesh.turn_away TO PUBLIC;
GRANT EXECUTE ON FUNCTION pmesh.is_owner, pmesh.dumps_whole, pmesh.note_retyping TO PUBLIC;
-- Last, as in a dump: guards take the second as the sign that the rest is there.
GRANT SELECT ON pmesh.admitted, pmesh.state TO PUBLIC;
