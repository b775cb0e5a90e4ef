-- The relations that hold labelled data. Those with the same owner and grants need asking about only
-- once, so this gives one of each kind.
WITH RECURSIVE labelled (rel) AS (
  SELECT rel::oid FROM pmesh.tables WHERE NOT open
  UNION SELECT 'pmesh.tombstones'::regclass::oid
  UNION SELECT way FROM labelled JOIN (
    -- A view reads with its owner's rights.
    SELECT refobjid, ev_class FROM pg_depend JOIN pg_rewrite r ON classid = r.tableoid AND objid = r.oid
    WHERE refclassid = 'pg_class'::regclass
    -- A read of a parent needs no rights on its children.
    UNION ALL SELECT inhrelid, inhparent FROM pg_inherits) ways (target, way) ON target = rel)
SELECT min(c.oid)::regclass FROM labelled JOIN pg_class c ON c.oid = rel
GROUP BY relowner, relacl::text, relkind, relrowsecurity,
  CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attacl IS NOT NULL)
    THEN c.oid END
ORDER BY min(c.oid)
