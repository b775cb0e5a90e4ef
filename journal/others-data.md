# One member's data under another

## The problem

A row or record was [its own member's alone](consent.md), so whatever was copied there followed the wrong consent. The first design chose that to keep her swipe when the person whom she looked at withdraws. It was a leak all the same.
Only the chosen options were built. The others were argued, and have no numbers.

## What is the writer's data

Most requests name no member, so their input has unknown members, and her row must still become hers. But unknown was the top of the lattice: a join with it lost every name.

| Option | Against |
| --- | --- |
| Take all unknown data for others' | Every row that an unnamed request writes would be closed to ads |
| A tag for fresh input, given where a request enters | Each place that forgot it would close rows silently, and `enforcer.label` is one |
| **Unknown no longer covers names** | Code that compared a store's label with a zone's had to change, in two places |

The lattice is now the plain product of names and screening. Its new bytes use a tag that no purpose has, so an earlier release reads them as unscreened.

A first version took the zone's whole label. A loop that updates member after member then marked all but the first, because each count, and each value given to a column with a source, raises the zone.
Those now count as held and not as read, which the zone could already tell apart.

## Rows

| Option | Against |
| --- | --- |
| Refuse the write | A dating app reads his profile and writes her swipe in most requests |
| Name the others in the row | A row's label only grows, an unranged scan reads the table's high-water label, and a probe lists each distinct label |
| **One mark** | It cannot be lifted when all consent |

With the mark alone, one such row would block every scan of its table. So scans for a purpose with consent leave marked rows out, and other readers' rows say whether they have it.

`UPDATE photos SET caption = ? WHERE id = ?` does not say whose row it meets. The statement therefore compares each row's member with the writer's. To raise the high-water label beforehand would have marked every later copy of that table.
So the first row that needs the mark stops the statement, the guard raises the label, and it runs again. In a caller's transaction that is one 40001 for each table.

The mark is a value of its own above all that a zone can have. Otherwise locks, tombstones and the rows that an update leaves alone would have taken it from any zone with many members.

## Batches

A consumer that passes 500 records on, each under its member, would store 500 batches, and anybody's next choice would end them all. Such a write is blocked instead, which already makes a consumer try record by record. It then stays with one member a batch.
