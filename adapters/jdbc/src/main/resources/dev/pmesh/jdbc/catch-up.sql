-- Notes dropped tables and new views.
SELECT pmesh.catch_up('{}');

-- As after a dump or VACUUM FULL. One that a migration has replaced meanwhile is left alone.
WITH moved AS MATERIALIZED (
  SELECT id, shape AS past, pmesh.shape(rel) AS present FROM pmesh.tables JOIN pmesh.shapes ON tbl = id
  WHERE CASE WHEN shape ->> 'fingerprint' IS DISTINCT FROM pmesh.fingerprint(rel)
    THEN NOT pmesh.changed_unseen(rel) END)
UPDATE pmesh.shapes SET shape = present FROM moved WHERE tbl = id AND shape = past AND present IS NOT NULL;

-- After a dump, and for the tables of an earlier format.
SELECT count(pmesh.note_watcher(rel)) FROM pmesh.tables
WHERE CASE WHEN watcher <> pmesh.watcher_of(rel) THEN NOT pmesh.was_unhooked(rel) END;
