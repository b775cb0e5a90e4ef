# K22

**Found by** the authors of the guard, and listed as a limit. It is open. Its timeouts are mended under [K21](K21.md).

**How it shows.** A gap in a sequence, the order of unsorted rows, the choice of a plan and the success of a statement each tell of rows that the result's label leaves out.

## Given up

Each has a sound label, and it is always the table's high-water label:

- A sequence's next value depends on every earlier insert, also one that was rolled back. So each row with a serial key would have the label of all rows before it.
- An insert into a table with a unique column succeeds only if no row has that value. So each insert would take the label of the whole table.
- A plan depends on the statistics of all rows, and a row's place on disk on all earlier writes. So each read of a range would.

That is the same as having no labels for rows, and a deployment can have it today by listing the category as the table's source. As a default it would block the lookups of
every member after the first opt-out. A sequence that several tables share would need a label of its own as well. None of this was built.

A second reader looked for a smaller sound label, and found none. In `gapInASequenceHasTheLabelOfWhoMadeIt`, a secret zone inserts in one world and makes no call in the other, so that is
[K19](K19.md)'s argument again: the value 1 in the second world cannot be labelled at all.

**Test.** `OpenLeaksTest.gapInASequenceHasTheLabelOfWhoMadeIt`, expected to fail.
