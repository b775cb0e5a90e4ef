-- What deleted rows leave behind. Each key has a tombstone of its own, so only statements about the
-- same row wait for each other.

CREATE TABLE IF NOT EXISTS pmesh.tombstones (
  tbl int,
  -- The first key column: an integer itself, text and UUIDs hashed, and 0 for other types.
  slot bigint,
  label text NOT NULL,
  -- A hash of the whole key, or a number from 0 to 2^31 - 1 for one that stands for the whole slot.
  key bigint DEFAULT 0,
  -- The row's label before it was deleted, with its rises, or less. It tells who could see the row.
  had text NOT NULL DEFAULT '-',
  PRIMARY KEY (tbl, slot, key));

CREATE OR REPLACE FUNCTION pmesh.slot(key text) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT ('x' || left(md5(rtrim(key)), 16))::bit(64)::bigint $$;

-- One bit for each table says whether it has ever had a delete or a rise of its floor.
-- The bits are in sequences, which
-- have no snapshots and no locks to wait for: an insert that has waited for a delete sees its bit.
-- Beyond 1,008 tables some share a bit, which costs only a look for a tombstone.
DO $$
BEGIN
  FOR n IN 0..31 LOOP
    CONTINUE WHEN to_regclass('pmesh.deletes_' || n) IS NOT NULL;
    EXECUTE format('CREATE SEQUENCE pmesh.deletes_%s MINVALUE 0', n);
    PERFORM setval(format('pmesh.deletes_%s', n), 0);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pmesh.delete_bits(table_id int) RETURNS regclass
LANGUAGE sql IMMUTABLE AS $$
  SELECT format('pmesh.deletes_%s', table_id % 32)::regclass $$;

CREATE OR REPLACE FUNCTION pmesh.delete_bit(table_id int) RETURNS bigint
LANGUAGE sql IMMUTABLE AS $$
  SELECT 1::bigint << table_id / 32 % 63 $$;

-- The planner inlines this, and is left with one built-in call on constants.
CREATE OR REPLACE FUNCTION pmesh.never_deleted(table_id int) RETURNS boolean LANGUAGE sql AS $$
  SELECT pg_sequence_last_value(pmesh.delete_bits(table_id)) & pmesh.delete_bit(table_id) = 0 $$;

CREATE OR REPLACE FUNCTION pmesh.note_delete(table_id int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  bits regclass := pmesh.delete_bits(table_id);
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('pmesh.deletes'));
  PERFORM setval(bits, pg_sequence_last_value(bits) | pmesh.delete_bit(table_id));
  -- Undoing the block frees the lock, and leaves the bit.
  RAISE SQLSTATE 'PM000';
EXCEPTION WHEN SQLSTATE 'PM000' THEN
END $$;

-- The id under which a table has a second bit: whether it has had a tombstone for many free keys,
-- or a rise of its floor. A needless look for one would tie serializable transactions together.
CREATE OR REPLACE FUNCTION pmesh.shared_bit(table_id int) RETURNS int
LANGUAGE sql IMMUTABLE AS $$ SELECT table_id + 1008 $$;

-- Guards keep a copy of each floor, and a statement can miss the new stamp that a rise brings. So
-- it reads the floor if these bits are set, which they are before any snapshot shows the rise.
CREATE OR REPLACE FUNCTION pmesh.on_floor() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pmesh.note_delete(id) FROM unnest(ARRAY[pmesh.shared_bit(NEW.id), NEW.id]) id
  WHERE pmesh.never_deleted(id);
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER floor AFTER UPDATE OF floor ON pmesh.tables FOR EACH ROW
WHEN (NOT pmesh.covers(OLD.floor || ',-,EAA', NEW.floor)) EXECUTE FUNCTION pmesh.on_floor();
ALTER TABLE pmesh.tables ENABLE ALWAYS TRIGGER floor;

-- What a read of one key carries besides its row's label, in a table whose first bit is set.
-- A tombstone for many keys is older than any row that has one of them now.
CREATE OR REPLACE FUNCTION pmesh.beyond(table_id int, in_slot bigint, whole_key bigint, has_row boolean)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  -- Empty, and yet not what a statement gives where the bit is not set.
  labels text := '-,-';
  buried text;
BEGIN
  FOR buried IN SELECT label FROM pmesh.tombstones
    WHERE (tbl, slot) = (table_id, in_slot) AND key BETWEEN whole_key - 1 AND whole_key
  LOOP
    labels := labels || ',' || buried;
  END LOOP;
  IF pmesh.never_deleted(pmesh.shared_bit(table_id)) THEN
    RETURN labels;
  END IF;
  RETURN concat_ws(',', labels, (SELECT floor FROM pmesh.tables WHERE id = table_id),
    CASE WHEN NOT has_row THEN pmesh.of_free_keys(table_id, in_slot, whole_key) END);
END $$;

-- The same on a new snapshot, for a write that may have waited for its row.
CREATE OR REPLACE FUNCTION pmesh.beyond_now(table_id int, in_slot bigint, whole_key bigint, has_row boolean)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN pmesh.beyond(table_id, in_slot, whole_key, has_row);
END $$;

-- The labels of the tombstones that stand for all free keys of a slot, and of the table.
CREATE OR REPLACE FUNCTION pmesh.of_free_keys(table_id int, in_slot bigint, whole_key bigint)
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT string_agg(label, ',') FROM (
    SELECT label FROM pmesh.tombstones WHERE (tbl, slot) = (table_id, in_slot)
      AND key BETWEEN 0 AND 2147483647 AND whole_key <> 0
    UNION ALL SELECT label FROM pmesh.tombstones WHERE (tbl, slot) = (table_id, -8101243005423321088)) shared);
END $$;

-- Foreign keys are checked after a statement's rows, and may wait. A write that commits by itself
-- deletes nothing here as its last step, which has its deadline checked after them.
CREATE OR REPLACE FUNCTION pmesh.on_last_step() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  deadlines float8[] := nullif(current_setting('pmesh.deadline', true), '');
BEGIN
  IF deadlines IS NOT NULL THEN
    PERFORM pmesh.before(deadlines[1]), pmesh.before_uptime(deadlines[2]);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER last_step AFTER DELETE ON pmesh.tombstones
EXECUTE FUNCTION pmesh.on_last_step();

-- Whether a tombstone is that of a public row, which an earlier transaction deleted in public.
CREATE OR REPLACE FUNCTION pmesh.is_spent(label text, writer xid) RETURNS boolean
LANGUAGE sql STABLE AS $$ SELECT pmesh.covers('-,EAA', label) AND age(writer) > 0 $$;

-- Leaves a tombstone for a row that had one label and is deleted under another. Gives their join.
-- The first is null if the row is already gone, and empty if it never came to be.
-- A table without a key needs only one for each pair of labels, under any number that is free.
CREATE OR REPLACE FUNCTION pmesh.bury(
  table_id int, in_slot bigint, whole_key bigint, own text, given text)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  -- Such a row would have taken in its key's tombstone, and been as hidden as the row before it.
  unborn boolean := own = '';
  last text := pmesh.joined(coalesce(nullif(own, ''), given), given);
  seen text;
  filed bigint := coalesce(whole_key, hashtextextended(gen_random_uuid()::text, 0));
BEGIN
  IF unborn THEN
    own := given;
  END IF;
  seen := split_part(own, ',-,', 1) || ',-';
  IF table_id > 0 AND pmesh.never_deleted(table_id) THEN
    PERFORM pmesh.note_delete(table_id);
  END IF;
  IF whole_key IS NULL THEN
    PERFORM FROM pmesh.tombstones WHERE tbl = table_id AND slot = in_slot
      AND pmesh.covers(label, last) AND (had = own OR pmesh.covers(seen, had)) IS NOT FALSE;
    IF FOUND THEN
      RETURN last;
    END IF;
  END IF;
  INSERT INTO pmesh.tombstones AS t VALUES (table_id, in_slot, last, filed, coalesce(own, '-'))
  ON CONFLICT (tbl, slot, key) DO UPDATE SET
    label = pmesh.joined(t.label, last),
    had = CASE
      WHEN own IS NOT NULL AND filed = whole_key AND pmesh.is_spent(t.label, t.xmin) THEN own
      WHEN unborn AND pmesh.covers(t.label || ',-', t.had) THEN t.had
      WHEN (t.had = own OR pmesh.covers(seen, t.had)) IS NOT FALSE THEN t.had ELSE '-' END
  -- A spent one becomes this transaction's, whose end may yet depend on a secret.
  WHERE pmesh.is_spent(t.label, t.xmin) OR NOT (pmesh.covers(t.label, last)
    AND (t.had = own OR pmesh.covers(seen, t.had)) IS NOT FALSE);
  RETURN last;
END $$;

-- The same for many rows that had one label. Keys that have no tombstone yet need only an insert.
CREATE OR REPLACE FUNCTION pmesh.bury_all(table_id int, slots bigint[], keys bigint[], own text, given text)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  last text := pmesh.bury(table_id, slots[1], keys[1], own, given);
BEGIN
  IF cardinality(slots) > 100 THEN
    BEGIN
      INSERT INTO pmesh.tombstones SELECT table_id, unnest(slots[2:]), last, unnest(keys[2:]), own;
      RETURN last;
    EXCEPTION WHEN unique_violation THEN
    END;
  END IF;
  FOR i IN 2..cardinality(slots) LOOP
    last := pmesh.bury(table_id, slots[i], keys[i], own, given);
  END LOOP;
  RETURN last;
END $$;

-- A key's tombstone for a transaction whose snapshot is old. It fails to serialize if that has
-- changed since. A query would also tie a serializable transaction to the tombstones next to it.
CREATE OR REPLACE FUNCTION pmesh.latest_tombstone(table_id int, in_slot bigint, filed bigint)
RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  buried text;
BEGIN
  INSERT INTO pmesh.tombstones AS t VALUES (table_id, in_slot, '', filed)
  ON CONFLICT (tbl, slot, key) DO UPDATE SET label = t.label RETURNING label INTO buried;
  RAISE SQLSTATE 'PM000';
EXCEPTION WHEN SQLSTATE 'PM000' THEN
  RETURN nullif(buried, '');
END $$;

-- Sets a row's label. See pmesh.muting.
CREATE OR REPLACE FUNCTION pmesh.relabel(target regclass, place tid, label text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('pmesh.relabelling', 'on', true);
  EXECUTE format('UPDATE ONLY %s SET pmesh_label = $1 WHERE ctid = $2', target) USING label, place;
  PERFORM set_config('pmesh.relabelling', '', true);
END $$;

-- Joins a key's tombstone into the row that now has the key, and gives the row's label. It must run
-- after the row is in the index and on a new snapshot: the insert may have waited for the delete.
DROP FUNCTION IF EXISTS pmesh.revive(int, bigint, bigint, tid, text, text);
CREATE OR REPLACE FUNCTION pmesh.revive(
  table_id int, in_slot bigint, whole_key bigint, place tid, own text)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  buried text;
  target regclass;
  may_lack_parent boolean;
  inborn text;
BEGIN
  IF current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable') THEN
    SELECT label INTO buried FROM pmesh.tombstones
    WHERE (tbl, slot, key) = (table_id, in_slot, whole_key);
  ELSE
    buried := pmesh.latest_tombstone(table_id, in_slot, whole_key);
  END IF;
  IF NOT pmesh.never_deleted(pmesh.shared_bit(table_id)) THEN
    buried := nullif(concat_ws(',', buried, pmesh.of_free_keys(table_id, in_slot, whole_key)), '');
    SELECT string_agg(label, ',') INTO inborn FROM pmesh.tombstones
    WHERE (tbl, slot) = (table_id, -8101243005423321089) AND key >= 1073741824 AND NOT pmesh.covers(own, label);
  END IF;
  IF buried IS NULL OR pmesh.covers(own, buried) THEN
    RETURN own;
  END IF;
  own := pmesh.joined(concat_ws(',', inborn, own), buried);
  SELECT rel,
    EXISTS (SELECT FROM pg_trigger WHERE tgrelid = rel AND tgconstrrelid = rel)
      OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = rel AND NOT convalidated)
  INTO target, may_lack_parent FROM pmesh.tables WHERE id = table_id;
  IF NOT may_lack_parent THEN
    PERFORM pmesh.relabel(target, place, own);
  ELSE
    BEGIN
      PERFORM pmesh.relabel(target, place, own);
    EXCEPTION WHEN foreign_key_violation THEN
      -- Its parent may come later in the statement, or the foreign key is NOT VALID.
      -- Reads of a row join its key's tombstone too.
      PERFORM pmesh.bury(table_id, in_slot, whole_key, NULL, own);
    END;
  END IF;
  RETURN own;
END $$;

-- Whether rows with this label can gain nothing from the tombstones that a statement's snapshot has.
CREATE OR REPLACE FUNCTION pmesh.outranks(table_id int, own text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable')
    AND pmesh.covers(own || ',-,EAA,*', (SELECT high_water FROM pmesh.tables WHERE id = table_id));
END $$;

-- For an insert that relied on that, once all its rows are in the index. Gives null, or stops it.
CREATE OR REPLACE FUNCTION pmesh.still_outranks(table_id int, own text) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  IF pmesh.outranks(table_id, own) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT pmesh.fail('PM004') FROM pmesh.tombstones
    WHERE tbl = table_id AND NOT pmesh.covers(own || ',-,EAA,*', label) LIMIT 1);
END $$;
