-- Adds the defaults of key columns, and whether each is volatile. The 0 keeps the server from
-- locking the table.
SELECT found.*, ARRAY(SELECT ARRAY[attname::text, pg_get_expr(adbin, 0),
    EXISTS (SELECT FROM regexp_matches(adbin::text, ':funcid ([0-9]+) ', 'g') m
      WHERE (SELECT provolatile = 'v' FROM pg_proc WHERE oid = m[1]::oid))::text]
  FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
  WHERE NOT found.plain AND adrelid = found.oid::oid AND attgenerated = ''
    AND attname = ANY (found.primary_key)) AS key_defaults
FROM ({relation.sql}) found
