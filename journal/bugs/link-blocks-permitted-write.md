# link-blocks-permitted-write

**Found by** an independent tester (a model).

**How it shows.** An open file has lost its first name and has a known, permitted link. While another thread makes and deletes a second permitted link, permitted writes are blocked. Nothing leaks.

**Cause.** From reading the code: the link appears between the look at the known names and the count of all names, so it is taken for an unknown one.

**Still open.** No fix was built. Counting each pending link as known would hide a name that really is unknown, for as long as the link is yet to be made. That would trade a needless block for a leak.

**Test.** `HardLinksTest.aPermittedLinkThatIsBeingMadeIsNoUnknownName` in `core/enforcer`, expected to fail.
