-- Brings the tables of format 1 up to date. The other files then replace its functions.

-- Guards' statements queue behind these locks.
SET LOCAL lock_timeout = '5s';
SET LOCAL pmesh.busy = on;

ALTER TABLE pmesh.tombstones ADD key bigint DEFAULT 0, ADD had text NOT NULL DEFAULT '-',
  DROP CONSTRAINT tombstones_pkey, ADD PRIMARY KEY (tbl, slot, key);
ALTER TABLE pmesh.state ADD migrated boolean NOT NULL DEFAULT false;
UPDATE pmesh.state SET migrated = true;

DROP EVENT TRIGGER IF EXISTS pmesh_before_alter;
DROP EVENT TRIGGER IF EXISTS pmesh_alter;
DROP EVENT TRIGGER IF EXISTS pmesh_column_rewrite;
DROP EVENT TRIGGER pmesh_drop;
DROP EVENT TRIGGER pmesh_ddl;
