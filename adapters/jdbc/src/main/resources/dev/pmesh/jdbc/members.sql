-- The 64 bits that stand for a member's id, as the class Members gives them. The planner inlines these.

CREATE OR REPLACE FUNCTION pmesh.hashed_member(id text) RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT ('x' || encode(sha256(convert_to(id, 'UTF8')), 'hex'))::bit(64)::int8 | (1::int8 << 63) $$;

CREATE OR REPLACE FUNCTION pmesh.member(id int8) RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT CASE WHEN id >= 0 THEN id ELSE pmesh.hashed_member(id::text) END $$;

CREATE OR REPLACE FUNCTION pmesh.member(id uuid) RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT pmesh.hashed_member(id::text) $$;

-- Null for a text that can be no id. A padded number has the key of the plain one.
CREATE OR REPLACE FUNCTION pmesh.member(id text) RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT CASE
    WHEN id ~ '^(0|[1-9][0-9]{0,18})$' AND lpad(id, 19) <= '9223372036854775807' COLLATE "C" THEN id::int8
    WHEN length(id) NOT BETWEEN 1 AND 1024 OR id ~ '^["{[]|^\s|\s$|[[:cntrl:]\ufffd\ufeff]' THEN NULL
    WHEN id ~* '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' THEN pmesh.hashed_member(lower(id))
    WHEN length(id) = 32 AND id ~* '^[0-9a-f]+$' THEN pmesh.hashed_member(id::uuid::text)
    WHEN CASE WHEN id ~ '^[-+]?[0-9]{1,31}(\.0{1,31})?$'
      THEN id::numeric BETWEEN -9223372036854775808 AND 9223372036854775807 END
      THEN pmesh.member(id::numeric::int8)
    ELSE pmesh.hashed_member(id) END $$;

-- The same, but a padded number has its own key, or else none.
CREATE OR REPLACE FUNCTION pmesh.exact_member(id text) RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT CASE
    WHEN id !~ '^[-+]?[0-9]{1,31}(\.0{1,31})?$' OR id ~ '^(0|-?[1-9][0-9]*)$' THEN pmesh.member(id)
    WHEN id ~ '^\+?0{0,20}(0|[1-9][0-9]{0,14})(\.00?)?$' THEN (65::int8 << 57) | id::numeric::int8 | ((
      6 * (length(ltrim(id, '+')) - length(id::numeric::text)) + 2 * scale(id::numeric) + (id ^@ '+')::int)::int8 << 50)
    WHEN id::numeric NOT BETWEEN -9223372036854775808 AND 9223372036854775807 THEN pmesh.hashed_member(id) END $$;

-- False for a padded number with no key of its own. Another member's choice could decide its rows.
CREATE OR REPLACE FUNCTION pmesh.is_sure(id text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
  SELECT CASE
    WHEN id !~ '^[-+]?[0-9]+(\.0+)?$' OR id ~ '^(0|-?[1-9][0-9]*)$' OR length(id) > 1024 THEN true
    WHEN id ~ '^\+?0{0,20}(0|[1-9][0-9]{0,14})(\.00?)?$' AND id !~ '[0-9]{32}' THEN true
    ELSE id::numeric NOT BETWEEN -9223372036854775808 AND 9223372036854775807 END $$;

-- The members of a group. A ninth says that they are more than a label names.
CREATE OR REPLACE FUNCTION pmesh.few_with(few int8[], member int8) RETURNS int8[]
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE COST 10 AS $$
BEGIN
  IF cardinality(few) > 8 OR member = ANY (few) THEN
    RETURN few;
  END IF;
  RETURN few || member;
END $$;

CREATE OR REPLACE FUNCTION pmesh.few_of_both(int8[], int8[]) RETURNS int8[]
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE AS $$
  SELECT ARRAY(SELECT DISTINCT unnest($1 || $2) LIMIT 9) $$;

CREATE OR REPLACE AGGREGATE pmesh.few(int8) (SFUNC = pmesh.few_with, STYPE = int8[], SSPACE = 96,
  INITCOND = '{}', COMBINEFUNC = pmesh.few_of_both, PARALLEL = SAFE);
