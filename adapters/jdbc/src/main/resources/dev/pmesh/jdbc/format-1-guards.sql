-- What guards of format 1 call, until the database is closed.

SELECT pmesh.note_delete(tbl) FROM pmesh.tombstones WHERE tbl > 0 GROUP BY tbl;

-- They do not say what the whole key is, nor what the row had before the delete.
CREATE OR REPLACE FUNCTION pmesh.bury(table_id int, key bigint, last text) RETURNS text
LANGUAGE sql AS $$
  SELECT CASE WHEN pmesh.bury(table_id, key, 1, '-', last) IS NOT NULL THEN last END $$;

CREATE OR REPLACE FUNCTION pmesh.revive(table_id int, key bigint, place tid, own text, ceiling text)
RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN pmesh.never_deleted(table_id) THEN own
    ELSE pmesh.revive(table_id, key, 0, place, own, ceiling) END $$;
