# K28

**Found by** the developers, and listed as known.

**How it showed.** `profiles.faith`, meant for the column `religion`, labelled nothing, and `doctor` passed.

**Cause.** It reported only near misses, so that a source could be listed before its column exists.

**First fix.** `doctor` reported any source for a column that its table lacked. A wholly wrong table name could not be told from a route, and nothing made anybody run `doctor`.

**Second fix.** `apply` and enrolment [reject such a source](../source-names.md).

**Cost.** A source that is listed before its column exists needs `absent: true`.

**Test.** `StraySourcesTest`, `SourceSlipsTest`, and `SourceNamesTest`, which was seen to fail without the roots' check. `MisspeltSourcesTest.aWhollyWrongTableIsOne` was expected to fail before.

**Third fix.** A wholly wrong bare name still passed for a route. Now nothing does: `apply` rejects a source of no known kind, and a route says `route:`. `doctor` finds one of a known kind that the first policy had.
`SourceNamesTest.aWhollyWrongNameDoesNotPassForARoute` failed before.

**Fourth fix** (wrong-name-passes-for-route). `pmesh up --policy` still took such a name in a cluster's first policy for a route. Now it refuses it, as `apply` does, and `SourceSlipsTest` shows that.

**Cost.** Some first policies need `route:`. Policies of 0.2.0 have `edit-faith: [religion]` beside tables with no source, and until a service enters it,
nothing tells that route from a wrong name of such a table. Refusing the one refuses the other.

**Why no rule spares them.** Two rigs of cases were written for 0.2.0. One starts a cluster with `"ev-*": {kind: topic, carrier: true}`, no source for any topic, and `edit-faith: [religion]`.
None of its programs ever enters that route. Its case for interceptors sends a record to `ev-a` under a public route, consumes it, and prints it where only public data may go.
Now take a user who meant `ev-a` and wrote `edit-faith`. Her policy, her commands and her program are the rig's, byte for byte, and for her that print is the leak.
Whatever a rule looks at, and whenever it looks, it gives both the same answer. The rig's table `t_items`, which a client for ads reads, gives the same pair for tables. This is argued from the rigs' text, and none of these was built:

| Rule | Fails because |
| --- | --- |
| Refuse the policy, or the enrolment or topic that has no source | The rigs do each of these. |
| Refuse reads of stores with no source until some service has entered the route | That rig never enters it. |
| Give such stores the label of every source of unknown kind | Its print and its client for ads would be blocked. |
| Take only names with a hyphen for routes | Topics have hyphens too, so it only narrows the leak. It also refuses `signup`. |
| Ask at a terminal | A script has none. |

So those policies were given up, and the two rigs need `route:edit-faith`.
