# receipt-complete-beside-lookalike

**Found by** an independent tester (a model).

**How it showed.** `consent erase 02` left the rows of `2` and failed, saying that they may be the same member's. That database's receipt still said `complete`.

**Cause.** Such ids were gathered over all databases, and became problems only after the receipts were made.

**Fix.** A visit reports its doubts to its own database's receipt. A failure to repeat earlier erasures is one of them, and no longer takes the place of the rows that went.

**Test.** `ConsentCommandsTest`.
