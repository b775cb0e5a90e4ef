-- The unsafe settings of the server, and those that are stored for this database or for a role.
-- The latter are as they were typed, so each safe value is a pattern.
WITH safe (name, pattern, harm) AS (
  SELECT name, pattern, harm FROM (VALUES
    ('ssl', 'on', 'rows cross the network in the clear'),
    ('event_triggers', 'on|t\w*|y\w*|1', 'migrations are not traced'),
    ('fsync', 'on', 'a crash can lose labels'),
    ('synchronous_commit', 'on|true|yes|1|remote_apply', 'a crash or a failover can lose labels')
  ) own (name, pattern, harm)
  UNION ALL SELECT name, pattern, 'the server''s log can hold values' FROM ({quiet-log.sql}) logs),
given (name, value, scope) AS (
  -- The others come below. A module's settings are missing from pg_settings until it is loaded.
  SELECT name, current_setting(name, true), '' FROM safe
  WHERE name NOT IN (SELECT name FROM pg_settings WHERE source IN ('global', 'database', 'user', 'database user'))
  -- The operator's own settings would hide those of the server's files, which are given.
  UNION SELECT lower(f.name), f.setting, '' FROM jsonb_each_text(?::jsonb) f (name, setting)
  JOIN pg_settings s ON s.name = lower(f.name) WHERE source IN ('user', 'database user', 'client')
  UNION SELECT lower(option_name), option_value, CASE WHEN setrole <> 0
    THEN ' for the role ' || pg_get_userbyid(setrole) WHEN setdatabase <> 0 THEN ' for the database' ELSE '' END
  FROM pg_db_role_setting, pg_options_to_table(setconfig)
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
SELECT format('the setting %s is %s%s, so %s', name, value, scope, harm)
FROM given JOIN safe USING (name) WHERE value !~* ('^(' || pattern || '|)$') ORDER BY name, scope
