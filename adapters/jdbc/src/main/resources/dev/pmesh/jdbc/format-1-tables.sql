-- Brings the tables of format 1 up to date. The other files then replace its functions.

ALTER TABLE pmesh.tombstones ADD key bigint DEFAULT 0, ADD had text NOT NULL DEFAULT '-',
  DROP CONSTRAINT tombstones_pkey, ADD PRIMARY KEY (tbl, slot, key);
ALTER TABLE pmesh.state ADD migrated boolean NOT NULL DEFAULT false;
UPDATE pmesh.state SET migrated = true;
