# Keyed state without transactions counted twice after a crash (partly open)

**Found by.** It was a known limit at 175101c.

**How it showed.** Records since the last commit counted again.

**Cause.** The state was written at once, and the offset later.

**Fix.** They are one transaction: see [the former owner](former-owner-rolls-state-back.md). A commit that is still under way is
waited for first, or it could move the offset back.

Still open: a transaction that is made again under a higher label has other offsets than its futures gave.

**Cost.** A transaction for each call that writes state.

**Test.** `HandlerStateTest.withoutTransactionsAWriteIsCommittedWithItsInput`.
`OpenBugsTest.aTransactionThatIsMadeAgainHasOtherOffsetsThanItsFuturesGave` is expected to fail.
