# K19

**Found by** the authors of the guard, and listed as a limit. The part that the guard can see is mended.

## Keys that an insert leaves free

**How it showed.** After `INSERT INTO notes (id) SELECT id FROM members WHERE faith <> 'quaker'`, a lookup of an absent id was public.

**Cause.** Only updates, deletes and upserts labelled what they left alone.

**Fix.** `FreeKeys` leaves tombstones for the keys that the insert could have given. The analysis carries the limits of the source's columns over to the target's key,
so a copy of one member's row touches one key. If the first key column alone is known, the slot gets one tombstone. Otherwise a slot that stands for all free keys gets one, which
every range, every lookup of an absent key and every later insert reads. `ON CONFLICT` on another index had the same hole, for the key that it was given.

**Not taken.** Raising the floor, which would also block the rows that are there and all reads of permitted rows. Sparing later rows: an upsert writes the same key in both worlds,
and would be public only where the secret left it free.

**A wrong try.** At first every insert into a table with tombstones looked for these, which made serializable inserts of different rows fail. A bit now says whether to look.

**Cost.** One or two more round trips for such an insert, and one more probe of an index for ranges and absent keys. After a labelled copy with no
limit on its keys, the table's ranges and later rows have that label until it is corrected. An interval counts as no limit. A key from a sequence is left to [K22](K22.md).
Guards of 0.1 do not read the tombstone for all keys.

**Test.** `FreeKeysTest`.

## Given up: keyed writes that a program chooses

A program reads the faiths and deletes the note of each member who is no Quaker. A lookup of a survivor is public, and tells that its member is one.

Take a world in which all members are Quakers. The program reads the faiths and makes no further call. To the guard that is the same as a program
which only shows the faiths on a page. In a second world the notes are gone. So to label the survivors in the first world, a read of a faith
must label every table that its service may write, and all rows of it. The weaker rule, that a table takes the label of each zone which does write to it, still leaks in that world, and
one member with an opt-out who deletes a post would close the table to ads. A second reader checked this argument, and found that it holds for these writes alone.

**Test.** `OpenLeaksTest.loopOfKeyedDeletesLabelsTheSurvivors`, expected to fail.
