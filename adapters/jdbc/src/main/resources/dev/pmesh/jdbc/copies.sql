-- What guards have copied from table to table, which an erasure follows. This file is all that
-- format 7 adds to the tables, and the guards of format 6 run on beside it.

-- One kind of write to a table. The arrays have an element for each link: see the class Copies.
-- A dropped table's entries stay while later copies descend from it.
CREATE TABLE IF NOT EXISTS pmesh.copies (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  tbl int NOT NULL,
  kind text NOT NULL,
  links text[] NOT NULL,
  scans int[] NOT NULL,
  sources int[] NOT NULL,
  source_names text[] NOT NULL,
  source_columns text[] NOT NULL,
  columns text[] NOT NULL);

CREATE INDEX IF NOT EXISTS copies_tbl ON pmesh.copies (tbl);

-- Call it in the transaction that writes. Two may add the same entry, so that neither waits.
-- Gives whether the entry was there, and is committed.
CREATE OR REPLACE FUNCTION pmesh.note_copy(target regclass, kind text, links text[], scans int[],
  sources int[], source_names text[], source_columns text[], columns text[]) RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  WITH known AS (
    SELECT age(c.xmin) > 0 AS committed FROM pmesh.copies c JOIN pmesh.tables t ON t.id = c.tbl
    WHERE t.rel = target AND (c.kind, c.links, c.scans, c.sources, c.source_columns, c.columns) = ($2, $3, $4, $5, $7, $8)),
  added AS (
    INSERT INTO pmesh.copies (tbl, kind, links, scans, sources, source_names, source_columns, columns)
    SELECT id, $2, $3, $4, $5, $6, $7, $8 FROM pmesh.tables WHERE rel = target AND NOT EXISTS (TABLE known))
  SELECT EXISTS (SELECT FROM known WHERE committed) $$;
