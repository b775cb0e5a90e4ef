-- Who may use the schema pmesh, once all of it is there.

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA pmesh FROM PUBLIC;
GRANT USAGE ON SCHEMA pmesh TO pmesh_guard;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pmesh TO pmesh_guard;
GRANT SELECT ON ALL TABLES IN SCHEMA pmesh TO pmesh_guard;
GRANT INSERT, UPDATE, DELETE ON pmesh.tombstones, pmesh.asking TO pmesh_guard;
-- What tells others why they are turned away.
GRANT USAGE ON SCHEMA pmesh TO PUBLIC;
GRANT SELECT ON pmesh.state TO PUBLIC;
GRANT EXECUTE ON FUNCTION pmesh.unguarded, pmesh.turn_away TO PUBLIC;
DO $$
BEGIN
  FOR n IN 0..31 LOOP
    EXECUTE format('GRANT SELECT, UPDATE ON %s TO pmesh_guard', pmesh.delete_bits(n));
  END LOOP;
END $$;

-- Last, as in a dump: guards take these as the sign that the rest is there.
CREATE EVENT TRIGGER pmesh_drop ON sql_drop EXECUTE FUNCTION pmesh.on_ddl();
CREATE EVENT TRIGGER pmesh_ddl ON ddl_command_end EXECUTE FUNCTION pmesh.on_ddl();
