-- Undoes what a dump of this schema's data does when it is restored over it. Format 1 had no
-- such bits, and gave the hash 0 to tombstones that stand for a slot.

SELECT pmesh.note_delete(id) FROM pmesh.tables
WHERE pmesh.never_deleted(id) AND EXISTS (SELECT FROM pmesh.tombstones WHERE tbl = id);

SELECT pmesh.note_delete(pmesh.shared_bit(id)) FROM pmesh.tables
WHERE pmesh.never_deleted(pmesh.shared_bit(id)) AND EXISTS (SELECT FROM pmesh.tombstones
  WHERE tbl = id AND (slot = -8101243005423321088 OR (slot, key) = (0, 0)
    OR key BETWEEN 0 AND 2147483647
      AND EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND indisprimary AND indnkeyatts > 1)));

SELECT setval(counter, newest) FROM (VALUES
  (pg_get_serial_sequence('pmesh.tokens', 'id')::regclass, (SELECT max(id) FROM pmesh.tokens)),
  (pg_get_serial_sequence('pmesh.tables', 'id')::regclass, (SELECT max(id) FROM pmesh.tables))
) counters (counter, newest) WHERE newest > coalesce(pg_sequence_last_value(counter), 0);

DELETE FROM pmesh.installation later USING pmesh.installation earlier
WHERE later.version = earlier.version AND age(later.xmin) < age(earlier.xmin);
