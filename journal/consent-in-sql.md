# Consent in SQL

## The problem

One member's opt-out blocked every scan of her table. Her rows must go, and all others stay, with no rewrite of stored labels and no negation turned round.

## The design

Stored labels name no member. A read gives each table's label its members: those that the statement lists, those that its rows name, or a crowd that was screened just now. Anything else is unknown, which no purpose with consent admits.
So a form that was forgotten blocks, and never leaks. Where rows may be left out was known already, from reads of permitted rows. One rule is new: a table that `=` ties to a screened member may be screened too, which admits most outer joins and `NOT EXISTS`.

| The filter | |
| --- | --- |
| A table of withdrawals in each database | It would need a fence of its own, on standbys and after restores too |
| `<> ALL (array)` | The server hashes it anew for each run, or searches it from end to end |
| **`width_bucket` over sorted bounds** | A binary search of the parameter as it came. An odd bucket is left out. |

These were weighed on paper. The filter is a join to an empty row, since a subquery would lose the table's key, which `GROUP BY id` needs. It is no barrier to the planner, so an expression can fail on her row. Such an error has unknown members.

With 600,000 withdrawals the list has 9.6 MB. Plain rows carry their members in hidden columns, which a running export needs anyway. So such a query first runs with no list, and again only without those whom it met. One that is fetched in portions drops them as they come.

A star over a view was printed as it stood, and showed the hidden column in the middle of a result. The two-world test missed that, and reading found it.

## What is left

Aggregates send the whole list each time. For groups, windows and set operations in a running result, see [regrouped-export-outlasts-withdrawal](bugs/regrouped-export-outlasts-withdrawal.md).
