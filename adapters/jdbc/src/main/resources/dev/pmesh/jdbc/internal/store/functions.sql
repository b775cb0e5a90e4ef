-- Some functions: as they are, or as a record of pmesh.note_fill has them. Built-in ones never change.
SELECT f.* FROM (SELECT ?::jsonb) given (past), LATERAL (
  SELECT * FROM pmesh.functions() WHERE past IS NULL OR id < 16384
  UNION ALL SELECT * FROM jsonb_to_recordset(past) was (id int8, schema text, name text, language text,
    immutable boolean, extension text, symbol text, text text, parts text[], types text[], operators text[])) f
WHERE pmesh.at(?) IS NULL AND (
  ARRAY[schema || '.' || name, CASE schema WHEN 'public' THEN name END] && ?::text[]
  OR name = ANY (?::name[]::text[]) OR operators && ?::text[])
ORDER BY id
