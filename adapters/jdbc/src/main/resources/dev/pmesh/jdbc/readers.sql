-- Each role that can log in and get at labelled data, with one way in which it can,
-- and one that is not a right to a table, if there is any.
WITH kinds AS (SELECT unnest(?::text[]::regclass[]) AS rel),
grants AS (
  SELECT r.oid, 'can read ' || pmesh.name_of(rel) AS how FROM pg_roles r, kinds
  WHERE has_any_column_privilege(r.oid, rel, 'SELECT')),
detours AS (
  SELECT oid, 'can copy the whole server' AS how FROM pg_roles WHERE rolreplication
  UNION ALL SELECT oid, 'can grant itself other roles' FROM pg_roles WHERE rolcreaterole
  UNION ALL SELECT oid, 'is a member of ' || rolname FROM pg_roles
  WHERE rolname IN ('pg_read_server_files', 'pg_execute_server_program', 'pg_read_all_stats')
  UNION ALL SELECT r.oid, 'can call ' || p.oid::regprocedure || ' with its owner''s rights'
  FROM pg_roles r, pg_proc p
  WHERE prosecdef AND pronamespace NOT IN ('pmesh'::regnamespace, 'pg_catalog'::regnamespace)
    AND has_function_privilege(r.oid, p.oid, 'EXECUTE')
  UNION ALL SELECT r.oid, 'can call ' || proname FROM pg_roles r, pg_proc p
  WHERE proname IN ('pg_read_file', 'pg_read_binary_file', 'lo_import')
    AND pronamespace = 'pg_catalog'::regnamespace AND has_function_privilege(r.oid, p.oid, 'EXECUTE')
  UNION ALL SELECT r.oid, 'can read the samples in ' || samples
  FROM pg_roles r, unnest('{pg_statistic,pg_statistic_ext_data}'::regclass[]) samples
  WHERE has_any_column_privilege(r.oid, samples, 'SELECT')),
powers AS (SELECT *, false AS detour FROM grants UNION ALL SELECT *, true FROM detours)
SELECT login.rolname, min(how), min(how) FILTER (WHERE detour), login.rolname IN (TABLE pmesh.admitted)
FROM pg_roles login JOIN powers ON pg_has_role(login.oid, powers.oid, 'MEMBER')
WHERE login.rolcanlogin AND NOT login.rolsuper
  -- An owner who enrolled the database is its operator.
  AND NOT (SELECT pg_has_role(login.oid, oid, 'USAGE') AND NOT rolsuper FROM pg_roles WHERE oid = pmesh.owner())
GROUP BY 1 ORDER BY 1
