-- Catches up with what may have happened while the event triggers were missing.

SELECT pmesh.remember(names, columns, pmesh.merge(high_water, floor || ',' || doubt))
FROM pmesh.tables WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = rel);
DELETE FROM pmesh.tables WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = rel);
DELETE FROM pmesh.tombstones WHERE abs(tbl) NOT IN (SELECT id FROM pmesh.tables);

-- Each new column gets the names of all that have gone.
SELECT pmesh.follow(rel, true) FROM pmesh.tables;
SELECT pmesh.distrust(true);
