-- One step of the search for code that the server may run unasked: for each object given, the
-- functions, types, operators and operator classes that it leads to. Those that are not built in
-- have the ids from 16384. The object 'database' stands for what any statement can reach.
--
-- Expressions are read from their stored trees, as pg_depend leaves built-in functions out.

-- The planner expects far more rows than come, and would spend seconds compiling the query.
SET LOCAL jit = off;
SELECT w.kind, w.id, e.role, e.part, e.to_kind, e.to_id, n.nspname, f.proname
FROM unnest((SELECT ?::text[]), (SELECT ?::int8[]::oid[])) w (kind, id),
LATERAL (
  SELECT role, part,
    CASE WHEN found[1] = 'funcid' THEN 'function' WHEN found[1] LIKE 'opno%' THEN 'operator'
      ELSE 'type' END,
    unnest(string_to_array(trim(found[2]), ' '))::oid
  FROM (
    SELECT CASE attgenerated WHEN '' THEN 'default' ELSE 'generated column' END, attname, adbin::text
    FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE w.kind = 'relation' AND adrelid = w.id
    UNION ALL SELECT 'check', conname, conbin::text FROM pg_constraint
    WHERE w.kind = 'relation' AND conrelid = w.id
    UNION ALL SELECT 'index', relname, concat(indexprs, indpred)
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE w.kind = 'relation' AND indrelid = w.id
    UNION ALL SELECT 'statistics', stxname, stxexprs::text FROM pg_statistic_ext
    WHERE w.kind = 'relation' AND stxrelid = w.id AND stxnamespace <> 'pmesh'::regnamespace
    UNION ALL SELECT 'trigger', tgname,
      replace(tgqual::text, ':funcid ' || 'current_setting(text, bool)'::regprocedure::oid || ' ', '')
    FROM pg_trigger WHERE w.kind = 'relation' AND tgrelid = w.id AND (
      SELECT pronamespace <> 'pmesh'::regnamespace FROM pg_proc WHERE oid = tgfoid)
    UNION ALL SELECT 'partition key', '', partexprs::text FROM pg_partitioned_table
    WHERE w.kind = 'relation' AND partrelid = w.id
    UNION ALL SELECT '', '', conbin::text FROM pg_constraint WHERE w.kind = 'type' AND contypid = w.id
    UNION ALL SELECT '', '', typdefaultbin::text FROM pg_type WHERE w.kind = 'type' AND oid = w.id
  ) expression (role, part, tree),
  regexp_matches(tree, ':(funcid|opno|opnos \(o|typid|\w*type(?:[iI]d)?)((?: \d+)+)', 'g') found

  UNION ALL SELECT 'column', attname, 'type', atttypid FROM pg_attribute
  WHERE w.kind = 'relation' AND attrelid = w.id
  UNION ALL SELECT 'index', relname, 'class', unnest(indclass)
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE w.kind = 'relation' AND indrelid = w.id
  UNION ALL SELECT 'partition key', '', 'class', unnest(partclass)
  FROM pg_partitioned_table WHERE w.kind = 'relation' AND partrelid = w.id

  UNION ALL SELECT '', '', own.* FROM pg_type t, LATERAL (
    -- A base type, which only C can make.
    SELECT 'extension', t.oid WHERE typtype = 'b' AND typinput <> 'array_in'::regproc
    UNION ALL SELECT 'function', unnest(ARRAY[typinput, typoutput]::oid[])
    WHERE typtype = 'b' AND typinput <> 'array_in'::regproc
    UNION ALL SELECT 'type', unnest(ARRAY[typbasetype, typelem])
    UNION ALL SELECT 'type', atttypid FROM pg_attribute WHERE attrelid = typrelid
    UNION ALL SELECT 'type', rngtypid FROM pg_range WHERE rngmultitypid = t.oid
    UNION ALL SELECT part.* FROM pg_range, LATERAL (VALUES ('type', rngsubtype), ('class', rngsubopc),
      ('function', rngcanonical::oid), ('function', rngsubdiff::oid)) part WHERE rngtypid = t.oid
    UNION ALL SELECT 'function', castfunc FROM pg_cast WHERE t.oid IN (castsource, casttarget)
    UNION ALL SELECT 'class', oid FROM pg_opclass WHERE opcintype = t.oid AND opcdefault) own
  WHERE w.kind = 'type' AND t.oid = w.id

  UNION ALL SELECT '', '', 'function', oprcode FROM pg_operator
  WHERE w.kind = 'operator' AND oid = w.id
  UNION ALL SELECT '', '', member.* FROM pg_opclass c, LATERAL (
    SELECT 'function', amproc::oid FROM pg_amproc WHERE amprocfamily = opcfamily
    UNION ALL SELECT 'operator', amopopr FROM pg_amop WHERE amopfamily = opcfamily) member
  WHERE w.kind = 'class' AND c.oid = w.id

  UNION ALL SELECT 'cast', format_type(castsource, NULL) || ' to ' || format_type(casttarget, NULL),
    'function', castfunc
  FROM pg_cast WHERE w.kind = 'database' AND oid >= 16384 AND greatest(castsource, casttarget) < 16384
  -- These sort and group values of a built-in type.
  UNION ALL SELECT 'operator class', opcname, 'class', c.oid
  FROM pg_opclass c JOIN pg_am m ON m.oid = opcmethod AND amname IN ('btree', 'hash')
  WHERE w.kind = 'database' AND c.oid >= 16384 AND opcdefault AND opcintype < 16384
  UNION ALL SELECT 'operator', oprname, 'operator', oid FROM pg_operator
  WHERE w.kind = 'database' AND oid >= 16384 AND oprnamespace = 'pg_catalog'::regnamespace
  UNION ALL SELECT 'overload', proname, 'function', oid FROM pg_proc
  WHERE w.kind = 'database' AND oid >= 16384 AND pronamespace = 'pg_catalog'::regnamespace
) e (role, part, to_kind, to_id)
LEFT JOIN pg_proc f ON to_kind = 'function' AND f.oid = to_id
LEFT JOIN pg_namespace n ON n.oid = pronamespace
WHERE pmesh.at(?) IS NULL AND CASE
  WHEN to_id = 0 OR to_kind = 'extension' THEN to_id <> 0
  -- Any statement may use the built-in casts, operators and ways to sort.
  WHEN to_id < 16384 THEN to_kind = 'function'
    AND NOT EXISTS (SELECT FROM pg_cast WHERE oid < 16384 AND castfunc = to_id)
    AND NOT EXISTS (SELECT FROM pg_operator WHERE oid < 16384 AND oprcode = to_id)
    AND NOT EXISTS (SELECT FROM pg_amproc WHERE oid < 16384 AND amproc = to_id)
  -- The server makes a range type's constructors itself.
  WHEN to_kind = 'function' AND EXISTS (SELECT FROM pg_depend WHERE classid = f.tableoid
    AND objid = to_id AND deptype = 'i' AND refclassid = 'pg_type'::regclass) THEN false
  ELSE true END
  -- The types, operators and indexes of these extensions of PostgreSQL's own work on values alone.
  AND NOT (w.kind IN ('type', 'operator', 'class') AND to_kind <> 'extension' AND EXISTS (
    SELECT FROM pg_depend JOIN pg_extension x ON x.oid = refobjid AND deptype = 'e'
    WHERE objid = w.id AND classid = CASE w.kind WHEN 'type' THEN 'pg_type'::regclass
        WHEN 'class' THEN 'pg_opclass'::regclass ELSE 'pg_operator'::regclass END
      AND (w.kind <> 'type' OR to_kind <> 'type')
      AND extname IN ('bloom', 'btree_gin', 'btree_gist', 'citext', 'cube', 'hstore', 'intarray',
        'ltree', 'pg_trgm')))
