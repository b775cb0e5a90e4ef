# One frozen root stopped registry writes through separate wardens

Also isolated-root-stops-registry-writes. **Found by** independent testers (models), at 175101c. While the root that wardens preferred was
frozen or cut off from the others, services' registry writes were refused.

**Cause.** A warden gave the first root 3.5 s but the whole call 1 s, so it never tried a second, and it changed its preference only on success.

**Fix.** Commit 3a39c74 had already mended it: after 300 ms a call goes to the next root as well, and the one that answers is preferred.
Both testers' cases now pass.

**Test.** `HedgedCallTest.aSilentNodeIsOvertakenAndThenLeftAlone`.
