-- What guarded statements call. A stored label is a comma-separated set of parts, so the join is a
-- union. The part '-' is the empty label, and '*' stands for the table's source in the policy.

CREATE SCHEMA IF NOT EXISTS pmesh;

-- It has one row. The version is an earlier one until a migration has ended.
CREATE TABLE IF NOT EXISTS pmesh.installation (version int NOT NULL, name text NOT NULL);

CREATE TABLE IF NOT EXISTS pmesh.tables (
  id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  -- Names it in the control plane, and stays when the table is renamed.
  key text NOT NULL UNIQUE,
  rel regclass NOT NULL UNIQUE,
  -- Every name that it has had.
  names text[] NOT NULL,
  -- For each column, the names that it has had, or none if it is as it was enrolled. An object
  -- among them is a function with which a migration filled the column, and a list has the name of
  -- a source that came with an operator's copy in format 2.
  columns jsonb NOT NULL,
  -- Covers all that was ever written.
  high_water text NOT NULL,
  -- Joins every read. It rises when rows may have been lost.
  floor text NOT NULL,
  -- The same, after a crash that nothing witnessed, until an operator vouches for the database.
  doubt text NOT NULL DEFAULT '-');

-- A fingerprint of the names behind each part, as a control plane that starts over reuses ids.
CREATE TABLE IF NOT EXISTS pmesh.meanings (part text, meaning int, PRIMARY KEY (part, meaning));

CREATE OR REPLACE FUNCTION pmesh.fail(code text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'stopped by the guard' USING ERRCODE = code;
END $$;

CREATE OR REPLACE FUNCTION pmesh.covers(a text, b text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT a = b OR string_to_array(a, ',') @> string_to_array(b, ',') $$;

CREATE OR REPLACE FUNCTION pmesh.merge(a text, b text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN (SELECT string_agg(DISTINCT part COLLATE "C", ',')
          FROM unnest(string_to_array(a || ',' || b, ',')) part);
END $$;

-- Appends the parts that are new. A loop of plain expressions starts no query, as pmesh.merge does.
CREATE OR REPLACE FUNCTION pmesh.extended(a text, b text) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  part text;
BEGIN
  a := a || ',-';
  FOREACH part IN ARRAY string_to_array(b, ',') LOOP
    IF strpos(',' || a || ',', ',' || part || ',') = 0 THEN
      a := a || ',' || part;
    END IF;
  END LOOP;
  RETURN a;
END $$;

-- A row's label after a write. Each rise follows a '-', so the text tells what the row had before.
-- The planner inlines this, so a write that raises nothing calls no function.
CREATE OR REPLACE FUNCTION pmesh.joined(a text, b text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN pmesh.covers(a, b) THEN a ELSE pmesh.extended(a, b) END $$;

-- A row's label after an upsert, which would have made the row under its own label had it been
-- absent. So if the writer lacks a part of the row's first label, that counts as a rise too.
CREATE OR REPLACE FUNCTION pmesh.upserted(own text, given text) RETURNS text
LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN string_to_array(split_part(own, ',-,', 1), ',') <@ string_to_array(given || ',-', ',')
    THEN '' ELSE '-,-,' END || pmesh.joined(own, given) $$;

-- Seconds since the machine started, which no step of its clock moves. Infinite if it does not tell,
-- as to an owner who is no superuser.
CREATE OR REPLACE FUNCTION pmesh.uptime() RETURNS float8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN split_part(pg_read_file('/proc/uptime', 0, 64), ' ', 1)::float8;
EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
  RETURN 'Infinity';
END $$;

-- The next three give null, or stop the statement. The machine rounds its uptime down to 10 ms.
CREATE OR REPLACE FUNCTION pmesh.before_uptime(deadline float8) RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN deadline = 'Infinity' THEN NULL
    WHEN pmesh.uptime() + 0.01 >= deadline THEN pmesh.fail('PM002') END $$;

CREATE OR REPLACE FUNCTION pmesh.before(deadline float8) RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN clock_timestamp() >= to_timestamp(deadline) THEN pmesh.fail('PM002') END $$;

CREATE OR REPLACE FUNCTION pmesh.within(label text, ceiling text) RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN NOT pmesh.covers(ceiling, label) THEN pmesh.fail('PM003') END $$;

-- The last checks of a write that commits by itself. Gives the label. An empty ceiling is none.
DROP FUNCTION IF EXISTS pmesh.settled(text, text, float8);
CREATE OR REPLACE FUNCTION pmesh.settled(label text, ceiling text, deadline float8, uptime float8)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF uptime < 'Infinity' THEN
    label := coalesce(pmesh.before_uptime(uptime), label);
  END IF;
  IF ceiling <> '' THEN
    RETURN coalesce(pmesh.within(label, ceiling), pmesh.before(deadline), label);
  END IF;
  RETURN coalesce(pmesh.before(deadline), label);
END $$;

CREATE OR REPLACE FUNCTION pmesh.raise(keys text[], labels text[], parts text[], meanings int[])
RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO pmesh.meanings SELECT * FROM unnest(parts, meanings) ORDER BY 1 ON CONFLICT DO NOTHING;
  WITH raised AS (
    UPDATE pmesh.tables t SET high_water = pmesh.merge(t.high_water, given.label)
    FROM unnest(keys, labels) given (key, label) WHERE t.key = given.key RETURNING 1)
  SELECT count(*) FROM raised $$;

-- Has every read of a table carry a label. Guards cache the floor, so a rise changes the stamp.
CREATE OR REPLACE FUNCTION pmesh.raise_floor(table_id int, label text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.epoch'));
  UPDATE pmesh.tables SET floor = pmesh.merge(floor, label)
  WHERE id = table_id AND NOT pmesh.covers(floor, label);
  IF FOUND THEN
    PERFORM pmesh.new_epoch();
  END IF;
END $$;
