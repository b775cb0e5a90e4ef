-- Noting that a table got rows past the guard. Format 7 replaces this beside the guards of format 6.

-- An id gets an entry for each row, as a guard may be taking an earlier one away.
-- This runs for each row of a load, with a plan that may date from when there were no entries.
CREATE OR REPLACE FUNCTION pmesh.note_arrival(target regclass, whose text DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
  IF whose IS NULL AND EXISTS (SELECT FROM pmesh.arrivals
    WHERE tbl = (SELECT id FROM pmesh.tables WHERE rel = target) AND member IS NULL) THEN
    RETURN;
  END IF;
  INSERT INTO pmesh.arrivals (tbl, member) SELECT id, whose FROM pmesh.tables WHERE rel = target;
  IF FOUND AND current_setting('pmesh.arrived', true) IS DISTINCT FROM 'on' THEN
    PERFORM pmesh.new_epoch(), set_config('pmesh.arrived', 'on', true)
    FROM pmesh.tables WHERE rel = target AND member_column IS NOT NULL;
  END IF;
END $$;
