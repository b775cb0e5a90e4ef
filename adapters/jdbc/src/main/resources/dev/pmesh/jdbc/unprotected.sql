-- The ways in which a guard's login can read labelled data and meet no row security. The catalog tells
-- them, so this needs no superuser. An owner's login is a guard's too.
SELECT format('with no guard, %s can read %s: %s', login.rolname, pmesh.name_of(c.oid), CASE
  WHEN relkind = 'm' THEN 'a materialized view cannot turn it away, so drop that or revoke the right'
  WHEN r.rolbypassrls THEN format('take BYPASSRLS away from %s', r.rolname)
  WHEN relkind = 'v' THEN 'the owner of that view passes row security'
  ELSE 'run ''pmesh sql enrol''' END)
FROM pg_roles login JOIN pg_roles r ON pg_has_role(login.oid, r.oid, 'MEMBER') AND r.rolname <> 'pmesh_guard',
  pmesh.labelled() rel JOIN pg_class c ON c.oid = rel
WHERE (login.rolname = ANY (?::name[]) OR login.oid = pmesh.owner() AND NOT login.rolsuper)
  AND (r.rolbypassrls OR CASE relkind
    WHEN 'v' THEN concat(reloptions) !~* 'security_invoker=(t|y|on|1)'
      AND (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE oid = relowner)
      AND c.oid IN (SELECT pmesh.views_on(t.rel) FROM pmesh.tables t WHERE NOT open)
    ELSE NOT relrowsecurity END)
  AND has_any_column_privilege(r.oid, c.oid, 'SELECT')
ORDER BY login.oid = pmesh.owner(), 1 LIMIT 1
