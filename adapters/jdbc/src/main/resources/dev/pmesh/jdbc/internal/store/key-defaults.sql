-- Adds the defaults of key columns, and whether each is volatile. The 0 keeps the server from
-- locking the table.
SELECT found.*, ARRAY(SELECT ARRAY[attname::text, coalesce(pg_get_expr(tree, 0), 'nextval()'),
    (tree IS NULL OR EXISTS (SELECT FROM regexp_matches(tree::text, ':funcid ([0-9]+) ', 'g') m
      WHERE (SELECT provolatile = 'v' FROM pg_proc WHERE oid = m[1]::oid)))::text]
  FROM pg_attribute, LATERAL (SELECT coalesce(
    (SELECT adbin FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
    (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid))) own (tree)
  WHERE (NOT found.plain OR found.sequenced <> '{}') AND attrelid = found.oid::oid
    AND attname = ANY (found.primary_key) AND (tree IS NOT NULL OR attidentity <> '')) AS key_defaults
FROM ({relation.sql}) found
