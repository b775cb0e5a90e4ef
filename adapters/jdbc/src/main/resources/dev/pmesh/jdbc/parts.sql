-- A partitioned table is enrolled as one table, with no key.

-- A table, and all its partitions. PostgreSQL's own function would lock them.
CREATE OR REPLACE FUNCTION pmesh.parts(target oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_partition_root(target) IS NULL THEN
    RETURN ARRAY[target];
  END IF;
  RETURN ARRAY(WITH RECURSIVE tree (part) AS (
    SELECT target UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = part) TABLE tree);
END $$;

CREATE OR REPLACE FUNCTION pmesh.root(part oid) RETURNS regclass LANGUAGE sql STABLE AS $$
  SELECT coalesce(pg_catalog.pg_partition_root(part), part::regclass) $$;

CREATE OR REPLACE FUNCTION pmesh.is_plain_partition(part oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT relkind <> 'f' AND relpersistence = 'p' AND relam < 16384
    AND NOT EXISTS (SELECT FROM pmesh.tables WHERE rel = part) FROM pg_class WHERE oid = part $$;

-- Where a rewrite of a table shows: in its own files, or in those of its oldest partition.
CREATE OR REPLACE FUNCTION pmesh.heap(target oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_partition_root(target) IS NULL THEN
    RETURN target;
  END IF;
  RETURN (SELECT coalesce(min(oid), target) FROM pg_class WHERE oid = ANY (pmesh.parts(target)) AND relkind = 'r');
END $$;

CREATE OR REPLACE FUNCTION pmesh.may_have_rows(target oid) RETURNS boolean LANGUAGE sql AS $$
  SELECT sum(pg_relation_size(part)) > 0 FROM unnest(pmesh.parts(target)) part $$;
