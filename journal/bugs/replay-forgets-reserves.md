# A replay of an earlier release's log could forget reserves

**Found by** the developers (models), by reading. No log of that release was replayed.

**How it would show.** 97e2d5a7 went on giving reserves when a cell returned that was excused with no restore. The present ledger takes that cell for unread, and so rejects the later filings when it replays them.
For 93 s after such an upgrade by a cold start, a fence would not wait for a holder that is cut off.

**Fix.** Roots that start with an unread cell wait out all reserves.

**Cost.** After such a start, the first fence takes up to 93 s.

**Test.** `FormerPlanesTest.aStartFromALogThatEndsWithAnUnreadCellWaitsOutAllReserves`.
