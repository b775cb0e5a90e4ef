# A source names something that exists

**The problem.** `member.faith` for `members.faith` labelled nothing, ads read the column, and `doctor` passed ([K28](bugs/K28.md)). A name had no kind, so that slip looked like a route.
Nor could a table and a topic with one name have two rules.

| Option | Why not |
| --- | --- |
| Require a kind on every source | Every existing policy would be invalid, also those in the history that a rollback reads |
| `kind:` as a key of the source | Namesakes need two entries, and a mapping has each key once |
| Reject all that is not registered | The first policy comes before any enrolment, the first database before the second, and a topic's entry before `kafka create` |
| Let a slip be deleted | `Policy.next` works offline, and cannot tell a slip from a column. `absent: true` keeps the label, so it needs nobody's approval. |

**Chosen.** A qualifier such as `table:` is optional. Without one, the destinations give the kind. Enrolment registers what exists, and a source that restricts something and names nothing is rejected wherever
its meaning is in doubt. The manual lists the cases. Near names are found by the keys that one deletion gives, so 25,000 sources are not compared with 25,000 tables. Digits are never deleted, or each table of a series would pass for a slip of the next.
`StraySourcesTest` deletes each character of nine names in turn. Its first run showed that a qualifier which had lost its first letter passed.

The inventory only grows, because a source outlives its column. It is kept as compressed pages named by their hash. A key for each column would be 500,000 commits for 25,000 tables of 20, and a copy for each shard could fill the registry.

Adapters ask under the full name, and the enforcer shortens it to the policy's spelling as it reports. So the audit of a policy with no qualifiers reads as before. The search for earlier copies follows
every spelling, and may so list a namesake's copies too.

**Later.** A wholly wrong name that resembled nothing still passed for a route. So a new source now needs a kind after all, and only those in force, which a rollback reads, do not.
