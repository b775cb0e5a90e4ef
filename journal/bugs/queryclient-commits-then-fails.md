# queryclient-commits-then-fails

**Found by** an independent tester (a model).

**How it showed.** With a default fetch size, `query("INSERT ... RETURNING")` stored its rows and threw 34000. Reading an `interval` as an object gave a block, also after a commit.

**Cause.** The commit closed a portal that still had rows. And the driver looks types up with a query of its own, which has no seal.

**Fix.** A write fetches its whole result. A service's query about the schema may come without a seal, and is delivered only if its result is public.
The look-up's answer replaces the connection's last seal, so the client now checks each row against every seal that came with its result.
Whatever `SQLException`, block or refusal a reader throws after the commit becomes PM100.

**Not taken.** Registering `interval` with the driver would leave enums and ranges blocked. Recognising the query by its words alone was not enough: `SELECT name AS pg_type FROM members` passes for one.

**Cost.** A reader's own `SQLException` on a committed write arrives as the cause of PM100.

**Test.** Four in the engine's `OutcomesTest`, from `writeGivesAllItsRows...` on, which failed without the fix. `QueryClientTest.aServiceMustSendOneUndamagedLabel` has the allowed and the forbidden query with no seal.
