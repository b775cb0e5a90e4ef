-- Creates, indexes and drops the tables of the query engine's clients. A service may call it, so it
-- takes no SQL, and touches only tables whose names start with own_. Every read of a new table carries
-- the label of whoever named its columns.
DROP FUNCTION IF EXISTS pmesh.change_own(jsonb);
CREATE OR REPLACE FUNCTION pmesh.change_own(changes jsonb, label text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  change record;
  target text;
  key text;
  dropped int[];
BEGIN
  FOR change IN SELECT * FROM jsonb_to_recordset(changes)
    AS (action text, "table" text, lenient boolean, columns jsonb, key text[])
  LOOP
    IF NOT starts_with(change."table", 'own_') THEN
      RAISE insufficient_privilege;
    END IF;
    target := format('public.%I', change."table");
    key := '(' || (SELECT string_agg(quote_ident(k), ', ') FROM unnest(change.key) k) || ')';
    CASE change.action
      WHEN 'CREATE TABLE' THEN
        CONTINUE WHEN change.lenient AND to_regclass(target) IS NOT NULL;
        -- The cast fails unless the whole text is the name of a type.
        PERFORM pmesh.quietly(format('CREATE TABLE %s (%s)', target, concat_ws(', ',
          string_agg(format(E'%I %s\n%s', name, type, CASE WHEN required THEN 'NOT NULL' END), ', '),
          'PRIMARY KEY ' || key)))
        FROM jsonb_to_recordset(change.columns) AS (name text, type text, required boolean)
        WHERE type::regtype IS NOT NULL;
        PERFORM pmesh.enrol(target::regclass), pmesh.bring(target::regclass, label);
        PERFORM pmesh.raise_floor(id, label) FROM pmesh.tables WHERE rel = target::regclass;
      WHEN 'CREATE INDEX' THEN
        CONTINUE WHEN change.lenient AND EXISTS (SELECT FROM pg_index
          WHERE indrelid = target::regclass AND right(pg_get_indexdef(indexrelid), length(key)) = key);
        EXECUTE format('CREATE INDEX ON %s %s', target, key);
      WHEN 'DROP TABLE' THEN
        CONTINUE WHEN change.lenient AND to_regclass(target) IS NULL;
        dropped := ARRAY(SELECT id FROM pmesh.tables WHERE rel = target::regclass);
        PERFORM pmesh.quietly('DROP TABLE ' || target);
        PERFORM pmesh.forget(dropped);
    END CASE;
  END LOOP;
  PERFORM pmesh.new_epoch();
END $$;
