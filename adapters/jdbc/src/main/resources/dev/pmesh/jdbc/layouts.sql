-- A dump renumbers columns, and so hides what a migration did that nothing had met by then.

-- Each column in its order, and whether it is generated.
CREATE OR REPLACE FUNCTION pmesh.layout(shape jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$
  SELECT jsonb_agg(jsonb_build_array(col -> 'name', col -> 'generated') ORDER BY place)
  FROM jsonb_array_elements(shape -> 'columns') WITH ORDINALITY c (col, place) $$;

-- The columns of a restored table that its last known layout does not explain. If one was dropped, any
-- may have taken another's place and name. Those with these numbers are known to be newer than that layout.
CREATE OR REPLACE FUNCTION pmesh.unexplained(target regclass, known jsonb, newer int[]) RETURNS text[]
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  RETURN ARRAY(SELECT now ->> 0 FROM (
      SELECT was, now, bool_or(now IS NULL OR was ->> 0 = 'pmesh_label' AND now ->> 0 <> 'pmesh_label'
        OR was -> 1 = 'false' AND place = ANY (newer)) OVER () AS shifted
      FROM jsonb_array_elements(known) WITH ORDINALITY old (was, place)
      FULL JOIN jsonb_array_elements(pmesh.layout(pmesh.shape(target))) WITH ORDINALITY new (now, place) USING (place)) pairs
    WHERE now ->> 0 <> 'pmesh_label' AND now -> 1 = 'false' AND (shifted OR was IS NULL OR was -> 1 = 'true'));
END $$;

-- For a table that came back with this schema. Such a dump has a tripwire for each column that was met.
CREATE OR REPLACE FUNCTION pmesh.unexplained(target regclass) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN pmesh.is_from_dump(target) THEN pmesh.unexplained(target, pmesh.layout(pmesh.last_shape(target)),
    ARRAY(SELECT pmesh.unwired(target) WHERE EXISTS (SELECT FROM pmesh.wires(target)))) END;
END $$;
