# A paused guard stood in for a vouch

**Found by** a developer (a model) who read the code. A test then forced it.

**How it showed.** A guard stood still before it recorded a token. The control plane was backed up, a row gained `religion`, and the control plane was restored. The guard went on, and the vouch that followed registered nothing. After a restore of the database, the row was public.

**Cause.** Any write of a key ends the doubt that a restore puts on it, and a restore can bring back the very value that a compare-and-set expects.

**Fix.** A swap can ask the roots to refuse it while its key may be outdated. Guards replace a mark only in that way.

**The same mistake elsewhere.** A database's first token expects no mark, which a restore or a new control plane also brings back. A guard now writes a blank mark, which means the same as none, looks at the database again, and replaces that.
An announcement of a takeover could hide a restore from the guards of other databases, and a decision on a topic could reopen its adoption. Both use the new swap.

**Cost.** One more field in a request, which older roots ignore, and one more commit of the roots at a database's first use.

**Test.** `RecoveryTest.aRenewalThatStalled...` and `norDoesAFirstTokenThatStalled`, `TakeoversTest.anAnnouncementThatStalled...` and `UnlabelledRecordTest.norDoesADecisionThatStalled...` each failed without the fix. The control plane's `OperationsTest` has the swap on real roots.

The vouch itself had [the same race](vouch-spans-two-restores.md).
