-- What lets guards write tables that have triggers, cascades or partitions.

-- A guard raises a row's label by an update, which must fire none of the table's own triggers. So each
-- gets this condition. It names nothing in this schema, whose dropping would take the trigger along.
CREATE OR REPLACE FUNCTION pmesh.muting() RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT $c$(current_setting('pmesh.relabelling'::text, true) IS DISTINCT FROM 'on'::text)$c$ $$;

-- Adds that condition to a trigger, or takes it away.
CREATE OR REPLACE FUNCTION pmesh.mute(trigger oid, wanted boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text := overlay(pg_get_triggerdef(trigger) PLACING ' OR REPLACE ' FROM 7 FOR 1);
  own pg_trigger := t FROM pg_trigger t WHERE oid = trigger;
  -- Replacing it enables it, and so each partition's clone.
  states text[] := ARRAY(SELECT format('ALTER TABLE ONLY %s %s TRIGGER %I', tgrelid::regclass,
      CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END, tgname)
    FROM pg_trigger WHERE tgenabled <> 'O' AND (oid = trigger
      OR tgparentid <> 0 AND tgname = own.tgname AND tgrelid IN (SELECT relid FROM pg_partition_tree(own.tgrelid))));
BEGIN
  PERFORM pmesh.quietly(CASE
    WHEN NOT wanted THEN replace(replace(command, pmesh.muting() || ' AND ', ''), ' WHEN (' || pmesh.muting() || ')', '')
    WHEN own.tgqual IS NULL THEN regexp_replace(command, ' FOR EACH \w+ ', '\&WHEN ' || pmesh.muting())
    ELSE regexp_replace(regexp_replace(command, ' FOR EACH \w+ WHEN \(', '\&' || pmesh.muting() || ' AND ('),
      '\) EXECUTE FUNCTION ', ')\&') END);
  PERFORM pmesh.quietly(state) FROM unnest(states) state;
END $$;

-- Lists the rows that a cascade deleted, by table and label. The guard then leaves their tombstones.
CREATE OR REPLACE FUNCTION pmesh.on_cascade() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  listed text;
BEGIN
  IF current_setting('pmesh.guard', true) = 'wide' AND EXISTS (SELECT FROM gone) THEN
    EXECUTE (SELECT format($q$SELECT string_agg(',' || json_build_array(%s, pmesh_label, keys), '') FROM (
        SELECT pmesh_label, string_agg(json_build_array(%s)::text, ',') AS keys FROM gone GROUP BY 1) kinds$q$,
      id, (SELECT string_agg(format('%I::text', name), ', ' ORDER BY place)
        FROM jsonb_array_elements_text(nullif(shape -> 'key', 'null')) WITH ORDINALITY k (name, place)))
      FROM pmesh.tables JOIN pmesh.shapes ON tbl = id WHERE rel = TG_RELID) INTO listed;
    PERFORM set_config('pmesh.gone', current_setting('pmesh.gone') || listed, true);
  END IF;
  RETURN NULL;
END $$;

-- What an enrolled table lacks since a migration. It locks nothing.
CREATE OR REPLACE FUNCTION pmesh.misfits(target regclass) RETURNS TABLE (kind text, id oid)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  parts oid[] := pmesh.parts(target);
BEGIN
  RETURN QUERY SELECT * FROM (
    SELECT 'trigger', oid FROM pg_trigger
    WHERE tgrelid = ANY (parts) AND tgtype & 16 > 0 AND tgconstraint = 0 AND tgparentid = 0
      AND tgfoid <> 'pmesh.on_bypass'::regproc AND NOT pmesh.is_muted(tgqual::text)
    UNION ALL SELECT 'cascade', target::oid
    WHERE EXISTS (SELECT FROM pg_constraint WHERE conrelid = target AND confdeltype = 'c')
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = 'pmesh_cascade')
    UNION ALL SELECT 'column', col::oid FROM pmesh.unwired(target) col
    WHERE CASE WHEN col > 0 THEN NOT pmesh.is_under_upkeep(target) END
    UNION ALL SELECT 'copied wire', wire FROM unnest(parts) part, pmesh.wires(part) WHERE copied
    UNION ALL SELECT 'passport', rel FROM pmesh.tables WHERE rel = target AND CASE
      WHEN pmesh.passport(rel) - 'databases' <> pmesh.past(rel, names, columns) THEN NOT pmesh.is_under_upkeep(rel) END
    -- The argument of its trigger tells which attachment was seen.
    UNION ALL SELECT 'partition', inhrelid FROM pg_inherits i WHERE inhparent = ANY (parts)
      AND pmesh.is_plain_partition(inhrelid)
      AND (CASE WHEN pmesh.passport(inhrelid) - 'databases' IS DISTINCT FROM (
            SELECT pmesh.past(inhrelid, names, columns) FROM pmesh.tables WHERE rel = target)
          THEN NOT pmesh.is_under_upkeep(inhrelid) END
        OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = inhrelid AND tgname = 'pmesh_bypass'
          AND encode(tgargs, 'escape') = i.xmin::text || '\000'))) found
  WHERE EXISTS (SELECT FROM pmesh.tables JOIN pg_attribute ON attrelid = rel AND attname = 'pmesh_label' WHERE rel = target);
END $$;

-- A partition is closed like its table. It gets that one's passport, for the day when it is detached.
CREATE OR REPLACE FUNCTION pmesh.take_in(target regclass, part regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own pmesh.tables := t FROM pmesh.tables t WHERE rel = target;
  held text;
BEGIN
  PERFORM pmesh.quietly(format('CREATE OR REPLACE TRIGGER pmesh_bypass AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE
    ON %1$s WHEN (pmesh.lacks_guard()) EXECUTE FUNCTION pmesh.on_bypass(%2$L);
    ALTER TABLE %1$s ENABLE ALWAYS TRIGGER pmesh_bypass', part, xmin)) FROM pg_inherits WHERE inhrelid = part;
  PERFORM pmesh.unclose(part) WHERE own.open;
  PERFORM pmesh.close_table(part);
  held := pmesh.labels_in(part) FROM pg_class WHERE oid = part AND relkind = 'r';
  IF held IS NOT NULL THEN
    PERFORM pmesh.new_epoch(), pmesh.bring(target, held), pmesh.owe_sweep(target);
    PERFORM pmesh.inherit(target, true, passport) FROM pmesh.passport(part)
    WHERE NOT to_jsonb(own.names) @> (passport -> 'names');
  END IF;
  PERFORM pmesh.write_passport(part, names, columns) FROM pmesh.tables WHERE rel = target;
END $$;

CREATE OR REPLACE FUNCTION pmesh.fit(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  misfit record;
BEGIN
  FOR misfit IN SELECT * FROM pmesh.misfits(target) LOOP
    IF misfit.kind = 'trigger' THEN
      PERFORM pmesh.mute(misfit.id, true);
    ELSIF misfit.kind = 'column' THEN
      PERFORM pmesh.wire(target, misfit.id::int);
    ELSIF misfit.kind = 'copied wire' THEN
      PERFORM pmesh.quietly(format('DROP STATISTICS IF EXISTS %s.%I', stxnamespace::regnamespace, stxname))
      FROM pg_statistic_ext WHERE oid = misfit.id;
    ELSIF misfit.kind = 'passport' THEN
      PERFORM pmesh.write_passport(rel, names, columns) FROM pmesh.tables WHERE rel = target;
    ELSIF misfit.kind = 'partition' THEN
      PERFORM pmesh.take_in(target, misfit.id);
    ELSE
      PERFORM pmesh.quietly(format('CREATE OR REPLACE TRIGGER pmesh_cascade AFTER DELETE ON %s
        REFERENCING OLD TABLE AS gone WHEN (pmesh.lacks_guard()) EXECUTE FUNCTION pmesh.on_cascade()', target));
    END IF;
  END LOOP;
END $$;
