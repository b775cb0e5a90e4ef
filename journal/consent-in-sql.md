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

## Every scan of a read

Leaving her out under a negation, or inside a subquery that sums up, can add rows. That is right if the answer is one that a database without her would give, and wrong if another row still names her: an audience less those who opted out of mail would gain her.
So each such scan is filtered only if all the statement's rows come from tables that are filtered too, or hold nobody's data. Telling negations from totals would not do, since `count(*) = 0` is both.
Nor may the scan's member column be [compared with anything but member columns](bugs/her-absence-adds-her-id.md).
A row with a mark or with no member blocks it, as nobody has refused that.

`TwoWorldsOfConsentTest` asks each query twice. With an unused list of values in front, no row may be false of her, as before. Without, the answer must equal plain SQL's on the other members.

## Whom the server is told of

With 18 million withdrawals the list had 432 MB on the wire, and was sorted anew four times a second.

| Option | |
| --- | --- |
| The choices in each database, named by their hash, with each statement bringing what has changed since | It needs no fence. But guards would have to write, also beside standbys, and to agree on a base. Not built |
| **A bit for each member** | 7.5 MB for 60 million integers. Each edition copies the last one's, and looks only at who has chosen. No use for hashed ids |
| **A census:** ask first which members the statement's rows have | It costs by those rows, and only their withdrawals end the result. Chosen while it is cheaper than the bits |

A member may come between the census and the query. To leave her out would be a wrong answer, so the server fails on a key that was not counted, and the query runs again with all choices.
One snapshot for both was not possible in a caller's transaction. A result that is fetched in portions takes a second census once it has its snapshot, so that it fails later only for a row that came and went in between.

## Figures

`sql.ConsentAnalytics` and `jdbc.ConsentThroughput` give them, and [performance](../docs/performance.md) has the latest.

**The planner was misled.** It took `strpos(label, mark) = 0` to pass one row in 200, and chose nested loops. Eight of TPC-H's queries took 2.1 to 3.2 times as long for that. The condition now has the form `<> 1`.

A total of a whole table takes about 600 ns a row where plain SQL takes 60: 65 for the choices, 80 for the mark, and 350 for `pmesh.few`, which names a group's members.
An aggregate of their hashes as bits would show that they are many for about 100, but a group of few would then need a second run. That was not built.

## What is left

Under hashed ids, a copy or an aggregate of over two million rows sends the whole list. A result that names nobody still ends when one of its own members withdraws, which at 100 withdrawals a second is any long query over all members.
A table has one member column, and an unlisted copy's is not inferred: earlier guards would write to such a copy with no marks, so that needs a format which turns them away.
