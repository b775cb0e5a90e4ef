# K26

**Found by** the developers, and listed as known. It is four ways in which the search for earlier copies missed some.

| Missed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The copies of an enforcer that started and died in an audit outage | Nothing knew that it had existed | If its first report is not stored in 2 s, `connect` puts a key in the registry. A key with no report is a gap. | A start needs the audit or the roots' leader. The key stays. |
| A view's, during a gap | No policy names a view, so its first source passed for that of a new route | A guard registers a view before its first use | One call to the registry for each view and guard. Views that only earlier releases used are not known. |
| A column's, during a gap | A list of a table's columns was taken to hold for its namesakes in other databases | The list is trusted only if the registry knows one database | With several, a new column's category needs `--unrecorded` once there is a gap |

**Test.** In `CopiesTest`: `anEnforcerThatSignedInAndNeverReportedIsAGap`, `aViewMayHaveBeenReadInAGapThoughNoPolicyNamesIt` and
`aColumnThatOneTableLacksMayBeInItsNamesakeInAnotherDatabase`. Also `EarlierCopiesTest.anEnforcerThatTheAuditNeverHeardOfIsAGap` and `FlowCountsTest.viewIsInTheRegistryOnceItCanBeRead`.
All but the one in `EarlierCopiesTest` were seen to fail with their fixes switched off.

## Given up

The roots learn of a rename [from any use, or from enrolment](rename-then-insert-hides-copies.md). Before either, only the database knows. Take two histories: in one, `a` is copied and
renamed to `b`; in the other, `a` is copied and `b` is created empty. The audit and the registry are the same in both, and the roots have no way into a database. So a rule that
catches the first also holds up the second, which is every new table or column that is given a category.

Asking the guards at each roll call would help only while one runs, and would have every guard open a connection to its database at once, for each preview. That was not built.

## Closed

A new source [must now name something](../source-names.md) that enrolment has registered, and enrolment registers the renaming first. That holds for a table with an entry of its own too, which at first was excused, since that was how a new table was introduced.
`SourceSlipsTest` shows it on a database, and `SourceNamesTest.aListedTableNeedsEnrolmentTooOrElseTheSourceUnderItsOldName` failed before.

A table that is still to come needs `absent: true`. If that word was wrong, or a table takes over a name that the roots know already, [the search is owed](renaming-outruns-search.md) from when a guard uses it or it is enrolled.
