-- Brings the tables of formats 1 and 2 up to date. The other files then make the functions anew.

-- It keeps its id, by which guards tell that no dump was restored.
ALTER TABLE pmesh.state RENAME TO installation;
ALTER TABLE pmesh.installation DROP IF EXISTS migrated;
DELETE FROM pmesh.installation WHERE version < (SELECT max(version) FROM pmesh.installation);
DROP TABLE IF EXISTS pmesh.watching;
DROP FUNCTION IF EXISTS pmesh.on_drop_schema CASCADE;

DO $$
DECLARE
  unused regprocedure;
BEGIN
  -- A tombstone of format 1 stands for its whole slot.
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'pmesh.tombstones'::regclass AND attname = 'key') THEN
    ALTER TABLE pmesh.tombstones ADD key bigint DEFAULT 0, ADD had text NOT NULL DEFAULT '-',
      DROP CONSTRAINT tombstones_pkey, ADD PRIMARY KEY (tbl, slot, key);
  END IF;
  FOR unused IN SELECT oid FROM pg_proc WHERE pronamespace = 'pmesh'::regnamespace
    AND (proname IN ('borrow_sources', 'filed_under', 'follow', 'lacking_triggers', 'mentions',
        'keys', 'note_added', 'take_along')
      OR (proname, pronargs) IN (('bury', 3), ('revive', 5)))
  LOOP
    EXECUTE format('DROP FUNCTION %s', unused);
  END LOOP;
END $$;

-- These formats kept only names. If one has gone unseen, any column may have its values.
UPDATE pmesh.tables t SET columns = (
  SELECT coalesce(jsonb_object_agg(name, coalesce(t.columns -> name, jsonb_build_array(name)) || (
    SELECT coalesce(jsonb_agg(entry), '[]')
    FROM jsonb_each(t.columns - present) gone, jsonb_array_elements(gone.value || to_jsonb(gone.key)) entry)), '{}')
  FROM unnest(present) name)
FROM (SELECT id, ARRAY(SELECT pmesh.columns_of(rel)) FROM pmesh.tables
  WHERE EXISTS (SELECT FROM pg_class WHERE oid = rel)) now (id, present)
WHERE t.id = now.id AND (columns - present <> '{}' OR NOT jsonb_exists_all(columns, present));
