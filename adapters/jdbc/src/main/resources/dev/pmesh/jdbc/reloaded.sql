-- Undoes what a dump of this schema's data does when it is restored over it.

SELECT pmesh.note_delete(id) FROM pmesh.tables
WHERE pmesh.never_deleted(id) AND EXISTS (SELECT FROM pmesh.tombstones WHERE tbl = id);

SELECT pmesh.note_delete(pmesh.shared_bit(id)) FROM pmesh.tables
WHERE pmesh.never_deleted(pmesh.shared_bit(id)) AND EXISTS (SELECT FROM pmesh.tombstones
  WHERE tbl = id AND (slot = -8101243005423321088
    OR key BETWEEN 0 AND 2147483647
      AND EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND indisprimary AND indnkeyatts > 1)));

SELECT setval(counter, newest) FROM (VALUES
  (pg_get_serial_sequence('pmesh.tokens', 'id')::regclass, (SELECT max(id) FROM pmesh.tokens)),
  (pg_get_serial_sequence('pmesh.tables', 'id')::regclass, (SELECT max(id) FROM pmesh.tables))
) counters (counter, newest) WHERE newest > coalesce(pg_sequence_last_value(counter), 0);

DELETE FROM pmesh.state later USING pmesh.state earlier
WHERE later.version = earlier.version AND age(later.xmin) < age(earlier.xmin);
