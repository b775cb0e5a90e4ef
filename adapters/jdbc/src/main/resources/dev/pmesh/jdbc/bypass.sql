-- Rows that an operator removes or puts back past the guard, which leaves and revives no tombstone.

-- Rows that come into a table which stays enrolled may be earlier ones, with the labels of that time.
CREATE OR REPLACE FUNCTION pmesh.take_back(target regclass) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  was record;
  buried text;
BEGIN
  SELECT id, names, columns, floor INTO STRICT was FROM pmesh.tables WHERE rel = target;
  -- Reads join a row's tombstone, but a change of key leaves that behind.
  SELECT string_agg(DISTINCT label, ',') INTO buried FROM pmesh.tombstones WHERE tbl = was.id;
  IF buried IS NULL AND NOT EXISTS (SELECT FROM pmesh.absent WHERE name = ANY (was.names))
    AND NOT EXISTS (SELECT FROM pmesh.tables WHERE names && was.names AND rel <> target) THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch'));
  PERFORM pmesh.inherit(target, true, jsonb_build_object('names', was.names));
  PERFORM pmesh.raise_floor(was.id, buried) WHERE buried IS NOT NULL;
  IF EXISTS (SELECT FROM pmesh.tables WHERE rel = target AND NOT (
    pmesh.covers(was.floor || ',-', floor) AND was.names @> names AND was.columns @> columns)) THEN
    PERFORM pmesh.new_epoch();
    RAISE WARNING 'reads of % now carry the labels of its earlier rows', target
      USING HINT = 'See "Restoring single tables" in docs/postgres.md.';
  END IF;
END $$;

-- Rows that come from another table lack what joins its reads. This transaction's locks tell which
-- tables it may have read, and the check of a foreign key takes one too.
DROP FUNCTION IF EXISTS pmesh.take_along(int, regclass);
CREATE OR REPLACE FUNCTION pmesh.take_along(table_id int, target regclass, written_too boolean)
RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  parts text;
BEGIN
  SELECT string_agg(DISTINCT part, ',') INTO parts FROM pmesh.tables t,
    string_to_table(concat_ws(',', floor, doubt,
      (SELECT string_agg(DISTINCT label, ',') FROM pmesh.tombstones WHERE tbl = t.id)), ',') part
  WHERE part NOT IN ('-', '*') AND rel = ANY (ARRAY(
    SELECT relation::regclass FROM pg_locks
    WHERE pid = pg_backend_pid() AND relation <> target AND (
      mode = 'AccessShareLock' OR mode = 'RowExclusiveLock' AND written_too
      OR mode = 'RowShareLock' AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE (conrelid, confrelid) IN ((target, relation), (relation, target))))));
  IF NOT pmesh.covers((SELECT floor FROM pmesh.tables WHERE id = table_id), parts) THEN
    PERFORM pmesh.raise_floor(table_id, parts);
    PERFORM pmesh.bring(target, parts);
    RAISE WARNING 'reads of % now carry the labels of a table that this transaction has used', target
      USING HINT = 'See "Restoring single tables" in docs/postgres.md.';
  END IF;
END $$;

-- The text must be in lower case. It may be long, and is searched for many names.
CREATE OR REPLACE FUNCTION pmesh.mentions(said text, name text) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN strpos(said, lower(name COLLATE "C")) = 0 THEN false
    ELSE said ~* ('(^|\W)' || regexp_replace(name, '(\W)', '\\\1', 'g') || '($|\W)') END $$;

-- A column that may have been filled from its namesake in another table is read under that one's
-- sources too. This cannot be undone, so a lock on the table is not enough. The statement must name
-- it, or a function or other relation through which its rows may have come.
CREATE OR REPLACE FUNCTION pmesh.borrow_sources(target regclass, said text, keys_too boolean)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  borrowed jsonb;
  locked regclass[];
  scanned regclass[];
  lenders regclass[];
  bodies text;
BEGIN
  -- The check of a foreign key takes the same lock as FOR UPDATE.
  SELECT array_agg(relation), array_agg(relation) FILTER (WHERE mode = 'AccessShareLock'
    OR mode = 'RowShareLock' AND NOT EXISTS (
      SELECT FROM pg_trigger WHERE tgrelid = relation AND tgconstrrelid <> 0))
  INTO locked, scanned FROM pg_locks WHERE pid = pg_backend_pid() AND relation <> target;
  IF NOT EXISTS (SELECT FROM pmesh.tables WHERE rel = ANY (locked)) THEN
    RETURN;
  END IF;
  said := lower(said COLLATE "C");
  said := concat_ws(' ', said, (
    SELECT string_agg(lower(statement COLLATE "C"), ' ') FROM pg_prepared_statements
    WHERE said ~* '\mexecute\M' AND pmesh.mentions(said, name)));
  SELECT string_agg(prosrc, ' ') INTO bodies FROM pg_proc f JOIN pg_language l ON l.oid = prolang
  WHERE f.oid >= 16384 AND pronamespace <> 'pmesh'::regnamespace AND lanname NOT IN ('c', 'internal')
    AND pmesh.mentions(said, proname);
  -- As for plain VALUES, whose foreign key has locked a table.
  IF bodies IS NULL AND said !~* '\m(from|table|using)\M' THEN
    RETURN;
  END IF;
  said := concat_ws(' ', said, lower(bodies COLLATE "C"));
  lenders := ARRAY(SELECT oid FROM pg_class
    WHERE said ~* '\m(from|table|using)\M'
      AND oid = ANY (CASE WHEN said ~* '\m(returning|for)\M' THEN locked ELSE scanned END)
      AND oid >= 16384 AND relnamespace <> 'pmesh'::regnamespace AND relkind IN ('r', 'p', 'v', 'm')
      AND pmesh.mentions(said, relname));
  IF bodies IS NOT NULL OR NOT lenders <@ ARRAY(SELECT rel FROM pmesh.tables WHERE rel = ANY (lenders)) THEN
    lenders := lenders || scanned;
  END IF;
  SELECT jsonb_object_agg(col, sources) INTO borrowed FROM (
    SELECT col.key, jsonb_agg(DISTINCT source)
    FROM pmesh.tables t JOIN pg_class c ON c.oid = rel, jsonb_each(columns) col, LATERAL (
      -- A generated column has the sources of those in its expression.
      SELECT col.key UNION SELECT a.attname::text
      FROM pg_attrdef JOIN pg_attribute g ON g.attrelid = adrelid AND g.attnum = adnum
      JOIN pg_attribute a ON a.attrelid = adrelid
      WHERE adrelid = c.oid AND g.attname = col.key AND g.attgenerated <> ''
        AND strpos(adbin::text, ':varattno ' || a.attnum || ' ') > 0) parts (part), LATERAL (
      SELECT jsonb_build_array(name) FROM unnest(names) name
      UNION ALL SELECT jsonb_build_array(name || '.' || (former #>> '{}'))
      FROM unnest(names) name, jsonb_array_elements((columns -> part) || to_jsonb(part)) former
      WHERE jsonb_typeof(former) = 'string'
      UNION ALL SELECT entry FROM jsonb_array_elements(columns -> part) entry
      WHERE jsonb_typeof(entry) IN ('array', 'object')) known (source)
    WHERE rel = ANY (lenders)
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = col.key
        AND (keys_too OR NOT EXISTS (
          SELECT FROM pg_index WHERE indrelid = target AND indisprimary AND attnum = ANY (indkey))))
    GROUP BY 1) each_column (col, sources);
  IF EXISTS (SELECT FROM pmesh.tables WHERE rel = target AND NOT columns @> borrowed) THEN
    PERFORM pmesh.new_epoch();
    UPDATE pmesh.tables SET columns = (
      SELECT jsonb_object_agg(own.key, (
        SELECT coalesce(jsonb_agg(DISTINCT entry), '[]')
        FROM jsonb_array_elements(own.value || coalesce(borrowed -> own.key, '[]')) entry))
      FROM jsonb_each(columns) own)
    WHERE rel = target;
    RAISE WARNING 'columns of % now have the sources of their namesakes in the tables that were read',
      target USING HINT = 'See "Restoring single tables" in docs/postgres.md.';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pmesh.on_bypass() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own record;
  said text;
BEGIN
  SELECT id, key, names, columns, high_water INTO own FROM pmesh.tables WHERE rel = TG_RELID;
  IF NOT FOUND THEN
    RETURN NULL;
  ELSIF TG_OP = 'DELETE' THEN
    PERFORM pmesh.remember(own.names, own.columns, own.high_water);
  ELSIF TG_OP = 'TRUNCATE' THEN
    -- It also removes rows that an old snapshot lacks. This fails if the label has risen since.
    PERFORM FROM pmesh.tables WHERE id = own.id
      AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable') FOR SHARE;
    PERFORM pmesh.raise_floor(own.id, own.high_water);
  ELSIF current_setting('pmesh.loading', true) = 'on' THEN
    RETURN NULL;
  ELSIF TG_LEVEL = 'STATEMENT' THEN
    IF TG_OP = 'INSERT' THEN
      INSERT INTO pmesh.copied VALUES (own.key) ON CONFLICT DO NOTHING;
      PERFORM pmesh.take_back(TG_RELID);
    END IF;
    IF current_query() !~* '^\s*COPY\M[^;]*;?\s*$' THEN
      GET DIAGNOSTICS said = PG_CONTEXT;
      said := current_query() || ' ' || said;
      -- A migration updates one table after another, and only RETURNING gives one's rows to the next.
      PERFORM pmesh.take_along(own.id, TG_RELID,
        TG_OP = 'INSERT' OR said ~* '\m(returning|execute)\M|SQL function "');
      PERFORM pmesh.borrow_sources(TG_RELID, said, TG_OP = 'INSERT');
    END IF;
  -- Rows from elsewhere may have labels that scans do not expect.
  ELSIF NOT pmesh.covers(own.high_water || ',-', NEW.pmesh_label) THEN
    PERFORM pmesh.new_epoch();
    PERFORM pmesh.bring(TG_RELID, NEW.pmesh_label);
  END IF;
  RETURN NULL;
END $$;

-- Has a row once no guard of release 0.1 is left. Those write no table on which they see a trigger.
CREATE TABLE IF NOT EXISTS pmesh.watching (since timestamptz NOT NULL DEFAULT now());

-- Of the triggers that a table needs, those that are missing or of the wrong form. The bit 16 is UPDATE.
CREATE OR REPLACE FUNCTION pmesh.lacking_triggers(target regclass)
RETURNS TABLE (name text, events text, level text, exempt text, is_hidden boolean)
LANGUAGE sql STABLE AS $$
  SELECT wanted.*, tgisinternal FROM (VALUES
    ('pmesh_bypass', 'INSERT OR UPDATE OR DELETE OR TRUNCATE', 'STATEMENT', ''),
    ('pmesh_bypass_row', 'INSERT OR UPDATE OF pmesh_label', 'ROW',
      $when$AND coalesce(pg_catalog.current_setting('pmesh.loading', true), '') <> 'on'$when$)
  ) wanted (name, events, level, exempt)
  LEFT JOIN pg_trigger ON tgrelid = target AND tgname = name::name
  WHERE oid IS NULL OR tgtype & 16 = 0 OR tgisinternal AND EXISTS (SELECT FROM pmesh.watching) $$;

CREATE OR REPLACE FUNCTION pmesh.is_watched(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT count(*) = 2 AND NOT EXISTS (SELECT FROM pmesh.lacking_triggers(target)) FROM pg_trigger
  WHERE tgrelid = target AND tgname IN ('pmesh_bypass', 'pmesh_bypass_row') AND tgenabled = 'A' $$;

-- A restore may switch triggers off, so these always fire, and pmesh.on_ddl switches them on again.
CREATE OR REPLACE FUNCTION pmesh.switch_on(target regclass) RETURNS void
LANGUAGE plpgsql SET pmesh.busy = on AS $$
DECLARE
  off name;
BEGIN
  FOR off IN SELECT tgname FROM pg_trigger
    WHERE tgrelid = target AND tgfoid = 'pmesh.on_bypass'::regproc AND tgenabled <> 'A'
  LOOP
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', target, off);
  END LOOP;
END $$;

-- Earlier guards pass over a trigger only if it is marked as internal, which no command can do. Dumps
-- leave such a one out too, so the mark lasts only until the database is closed.
CREATE OR REPLACE FUNCTION pmesh.watch(target regclass) RETURNS void
LANGUAGE plpgsql SET pmesh.busy = on AS $$
DECLARE
  hide boolean := NOT EXISTS (SELECT FROM pmesh.watching);
  -- Guards of format 1 have that role's rights, and do not switch to it.
  no_old_guard CONSTANT text := $when$AND (pg_catalog.current_setting('is_superuser') = 'on'
    OR NOT pg_catalog.pg_has_role(session_user, 'pmesh_guard', 'USAGE'))$when$;
  own record;
BEGIN
  FOR own IN SELECT * FROM pmesh.lacking_triggers(target)
    WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'pmesh_label')
      AND (NOT hide OR has_table_privilege('pg_catalog.pg_trigger', 'UPDATE'))
  LOOP
    IF own.is_hidden THEN
      EXECUTE format('DROP TRIGGER %I ON %s', own.name, target);
    END IF;
    EXECUTE format('CREATE OR REPLACE TRIGGER %I AFTER %s ON %s FOR EACH %s
      WHEN (pg_catalog.current_setting(''role'') <> ''pmesh_guard'' %s %s)
      EXECUTE FUNCTION pmesh.on_bypass()',
      own.name, own.events, target, own.level, own.exempt, CASE WHEN hide THEN no_old_guard END);
    IF hide THEN
      UPDATE pg_catalog.pg_trigger SET tgisinternal = true
      WHERE tgrelid = target AND tgname = own.name::name;
    END IF;
  END LOOP;
  PERFORM pmesh.switch_on(target);
END $$;

-- A dump of all data has this schema's too, and doubles this row before it sets the sequences back.
-- Guards then have to look again, and refuse the database until enrolment has mended both.
CREATE OR REPLACE FUNCTION pmesh.on_new_state() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.new_epoch();
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER reload AFTER INSERT ON pmesh.state EXECUTE FUNCTION pmesh.on_new_state();
ALTER TABLE pmesh.state ENABLE ALWAYS TRIGGER reload;
