# overwritten-file-keeps-members

**Found by** a developer (a model), while mending [copied-file-is-nobodys](copied-file-is-nobodys.md).

**How it shows.** `cp` copies her file over another member's. It then follows his consent, and reaches ads after her withdrawal.

**Cause.** The file keeps its stamp. Its place's purposes are joined for that case, but unknown members are not.

**Why it is open.** To join those too would close every listed file to purposes that need consent. A fix needs a digest of the bytes in the stamp, which was not tried.

**Test.** `ExitsOpenBugsTest.herFileStaysHersWhenItIsCopiedOverAnotherMembers`, expected to fail.
