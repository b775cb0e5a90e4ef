-- An insert that names no columns gives the label's column the value of the one after it, and so on.
-- If that value is the word DEFAULT, the row is as if it had none, and only the text tells.

-- Between spaces, so that a name is found however it is quoted.
CREATE OR REPLACE FUNCTION pmesh.words(source text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT regexp_replace(' ' || lower(source COLLATE "default") || ' ', '\W+', ' ', 'g') $$;

-- The server prints a statement that it keeps parsed with a list of columns. This drops those that it made up.
CREATE OR REPLACE FUNCTION pmesh.as_written(printed text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT regexp_replace(printed, '\((?:"[^"]*"|[^()"])*\mpmesh_label, (?:"[^"]*"|[^()"])*\)', '', 'g') $$;

-- All the text that the present statement may have come from. The context quotes the statements of
-- procedural code, but for its cursors, and only names a function in plain SQL.
CREATE OR REPLACE FUNCTION pmesh.running_text(context text) RETURNS text[]
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  callers text := pmesh.words(context);
  texts text[];
BEGIN
  texts := ARRAY(SELECT current_query() UNION SELECT context UNION SELECT statement FROM pg_cursors
    UNION SELECT CASE WHEN prosqlbody LIKE '%{SETTODEFAULT %'
      THEN pmesh.as_written(pg_get_function_sqlbody(oid)) ELSE prosrc END
    FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'pmesh'::regnamespace AND provolatile = 'v'
      AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') AND strpos(callers, pmesh.words(proname)) > 0);
  IF texts::text ~* 'execute' THEN
    callers := pmesh.words(array_to_string(texts, ' '));
    texts := texts || ARRAY(SELECT statement FROM pg_prepared_statements WHERE strpos(callers, pmesh.words(name)) > 0);
  END IF;
  -- Nothing names a rule as it runs, so each counts that a named table leads to, through views and other rules.
  RETURN texts || ARRAY(WITH RECURSIVE ways (rule, rel) AS (
      SELECT oid, ev_class FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1' AND ev_action LIKE '%{SETTODEFAULT %'
      UNION SELECT rule, pmesh.views_on(rel) FROM ways)
    SELECT pmesh.as_written(pg_get_ruledef(rule)) FROM ways WHERE strpos(pmesh.words(array_to_string(texts, ' ')),
      (SELECT pmesh.words(relname) FROM pg_class WHERE oid = rel)) > 0);
END $$;

-- Matches an insert with no list of columns, and DEFAULT before another value: as the first of a row,
-- or as a later one. The context cannot be parsed, so a comment is tried at every length.
CREATE OR REPLACE FUNCTION pmesh.skipping(first boolean) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  head CONSTANT text := '\minsert\M(?:[^(;"]|"[^"]*"|GAP)*(?:\(|GAP)*\mvaluesGAP*';
  lone_value CONSTANT text := $r$(?:[\w\s.]|'[^'\\]*')*\)$r$;
  word CONSTANT text := '(?:default|\((?:\(|GAP)*default(?:\)|GAP)*\))';
BEGIN
  RETURN replace(head || CASE WHEN first THEN '(?:\(.*)?\(' ELSE '\((?!' || lone_value || ').*,' END
    || 'GAP*' || word || 'GAP*,', 'GAP', '(?:\s|--[^\n\r]*[\n\r]|/\*.*\*/)');
END $$;

-- Takes the heads off the inserts that cannot reach a table: all relations of their name are other tables, with no rules.
CREATE OR REPLACE FUNCTION pmesh.without_others(source text, target regclass) RETURNS text
LANGUAGE plpgsql STABLE SET standard_conforming_strings = on AS $$
DECLARE
  head text[];
BEGIN
  FOR head IN SELECT DISTINCT regexp_matches(source COLLATE "C",
    '(insert\s+into\s+(?:(?:\w+|"\w+")\.)?(?:(\w+)|"(\w+)")\s+values\M)', 'gi')
  LOOP
    IF (SELECT bool_and(relkind IN ('r', 'p') AND NOT relhasrules AND pmesh.root(oid) <> pmesh.root(target))
      FROM pg_class WHERE relname = coalesce(lower(head[2] COLLATE "C"), head[3])::name)
    THEN
      source := replace(source, head[1], ' ');
    END IF;
  END LOOP;
  RETURN source;
END $$;

-- If no column comes after the label's, a copy of a row may bring its label.
CREATE OR REPLACE FUNCTION pmesh.is_shifted(target regclass, given text) RETURNS boolean
LANGUAGE plpgsql SET standard_conforming_strings = on AS $$
DECLARE
  has_later boolean;
  is_first boolean;
  context text;
  checked text;
BEGIN
  SELECT count(*) FILTER (WHERE a.attnum > l.attnum) > 0, bool_and(a.attnum >= l.attnum) INTO has_later, is_first
  FROM pg_attribute l JOIN pg_attribute a USING (attrelid)
  WHERE attrelid = target AND l.attname = 'pmesh_label' AND l.atthasdef AND a.attnum > 0 AND NOT a.attisdropped;
  IF given IS DISTINCT FROM pmesh.unfilled() THEN
    RETURN has_later
      OR NOT pmesh.covers((SELECT string_agg(high_water, ',') FROM pmesh.tables) || ',-,EAA,*', given || ',-');
  ELSIF NOT has_later THEN
    RETURN false;
  END IF;
  -- Once for all the rows of a statement, whose end clears the setting.
  GET DIAGNOSTICS context = PG_CONTEXT;
  checked := concat_ws(' ', statement_timestamp(), target::oid, is_first, hashtextextended(context, 0));
  IF checked = current_setting('pmesh.checked', true) THEN
    RETURN false;
  END IF;
  PERFORM set_config('pmesh.checked', checked, true);
  RETURN EXISTS (SELECT FROM unnest(pmesh.running_text(context)) source WHERE CASE
    WHEN source ~* pmesh.skipping(is_first) THEN pmesh.without_others(source, target) ~* pmesh.skipping(is_first) END);
END $$;
