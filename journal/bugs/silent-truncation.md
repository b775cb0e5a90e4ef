# A batch cut values short where PostgreSQL gives an error

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A batch of untyped strings stored `90210` for `90210-1231` in a domain over `varchar(5)`. The same report
has a stream that ends early: see [stream-lengths](stream-lengths.md).

**Cause.** A combined batch sends arrays of text, and casts each element to its parameter's type. An explicit cast to a
domain cuts or pads.

**Fix.** Untyped values are combined only for built-in types, which the cast names without a length, and for enums. Listing
what is safe also keeps out arrays and records of domains.

**Cost.** Other batches run entry by entry.

**Test.** `TrueOutcomesTest.castToADomainCutsNoValueInABatch`.
