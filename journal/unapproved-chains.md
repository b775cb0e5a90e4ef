# Changes that need no owner

**The problem.** Testers found three edits that passed for tightenings: [a second declassifier](bugs/chained-declassifier-skips-owner.md), [a folder's new purpose](bugs/stricter-place-opens-files.md) and [a new observer](bugs/new-observer-needs-no-owner.md).
The property test of the time made one edit, and knew only categories, combinations and topics.

| Option | Outcome |
| --- | --- |
| Ask every owner about any edit that is not on a list of tightenings | Not built. Each new table would need all owners, where it now needs those of what it admits |
| **Keep the rules, and hold them to the flows** | `UnapprovedChainsTest` makes 600 chains of up to 15 edits, and applies each that spares one owner. None may give her data a new way out |

That test follows her data as it is, through any chain of declassifiers, beside another category, as a withdrawn member's and as a copied file.
It also edits `subjects` and `max_age`, and follows a batch and a table's row. It does not edit sources, `pure_functions` or `heap_exempt`, which have tests of their own.

The rules weigh the fields that they know. `Weighed` lists those, and a change to a section with any other needs every owner. So a new field is a loosening until somebody shows otherwise.

With those edits it found one more loosening. A declassifier that makes aggregates adds a category, and that category's owner alone could open it to ads, with everybody's aggregates in it. Every owner is now asked about such a category.

**Wrong guesses.** Its first counterexamples were its own. A folder cannot hold a copy of what it never admitted. An owner who lets a declassifier make her data public has no say in new places.
