# current-schema-ignored

**Found by** an independent tester (a model).

**How it showed.** With `currentSchema=t_north`, reads and writes went to `public`, with no error.

**Cause.** The guard replaced the search path without looking at it.

**Fix.** A path with another schema before `public` is refused, wherever it was set. Following it would have meant a path for tables, types, functions, collations, sequences and every query about the schema.

All properties of the driver were then sorted, and those that act above the link were run with and without the guard. That and a reading found:

| Setting | Was | Is |
| --- | --- | --- |
| `defaultRowFetchSize`, `queryTimeout`, `quoteReturningIdentifiers` | Ignored | Followed |
| `readOnly`, in auto-commit mode | Refused writes that the driver lets by | Followed |
| `ApplicationName` | Missing from `getClientInfo` | There |
| `prepareThreshold=-1` | A result lost all columns but the first, as the driver described it by the probe | Refused |
| `socketFactory`, with three servers | Replaced | Refused |

**Test.** `DriverSettingsTest`, which also fails if the driver gains a property.
