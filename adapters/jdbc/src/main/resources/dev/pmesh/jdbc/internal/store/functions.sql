-- What the catalog knows of some functions. Those that are not built in have the ids from 16384.
SELECT f.oid::int8, nspname, proname, lanname, provolatile = 'i' AS immutable,
  (SELECT extname FROM pg_depend JOIN pg_extension x ON x.oid = refobjid
    WHERE classid = f.tableoid AND objid = f.oid AND deptype = 'e') AS extname,
  -- The built-in function that it is, or is another name for.
  CASE WHEN f.oid < 16384 THEN proname::text WHEN lanname = 'internal' THEN prosrc ELSE '' END AS symbol,
  -- Its defaults and its body. Null for a parsed body with a table, which printing would lock.
  coalesce(pg_get_expr(proargdefaults, 0), '') || ';' || CASE
    WHEN lanname NOT IN ('sql', 'plpgsql') THEN ''
    WHEN prosqlbody IS NULL THEN prosrc
    WHEN prosqlbody::text !~ ':relid [1-9]' THEN pg_get_function_sqlbody(f.oid) END AS text,
  -- The functions of an aggregate.
  ARRAY(SELECT s.nspname || '.' || part.proname FROM pg_aggregate
    JOIN pg_proc part ON part.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggserialfn,
      aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn)
    JOIN pg_namespace s ON s.oid = part.pronamespace WHERE aggfnoid = f.oid) AS parts,
  (coalesce(proallargtypes, '{}') || proargtypes::oid[] || prorettype)::text[] AS types
FROM pg_proc f JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
WHERE pmesh.at(?) IS NULL AND (
  ARRAY[nspname || '.' || proname, CASE nspname WHEN 'public' THEN proname::text END] && ?::text[]
  OR proname = ANY (?::name[])
  OR f.oid IN (SELECT oprcode FROM pg_operator WHERE oid >= 16384 AND oprname = ANY (?::name[])))
ORDER BY f.oid
