# wrong-name-passes-for-route

**Found by** the developers (models), who listed it as known.

**How it showed.** A first policy had a source under a misspelt name of a table or topic. It passed for a route, and the store stayed without its label.

**Cause.** `pmesh up --policy` skipped the check that `apply` makes of a source of no known kind. [K28](K28.md) has the earlier fixes.

**Fix.** It refuses such a name too.

**Test.** `SourceSlipsTest`.
