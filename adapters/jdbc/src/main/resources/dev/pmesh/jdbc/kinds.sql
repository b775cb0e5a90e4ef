-- One of each kind of the relations that hold labelled data. Those with the same owner and grants need
-- asking about only once.
SELECT min(c.oid)::regclass FROM pmesh.labelled() rel JOIN pg_class c ON c.oid = rel
GROUP BY relowner, relacl::text, relkind, relrowsecurity,
  CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attacl IS NOT NULL)
    THEN c.oid END
ORDER BY min(c.oid)
