# K68

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** A concurrent queue once held a faith. A request that later takes a public item from it gains that label.

**Why it stays.** Which item comes next, and whether any does, depends on all who added and took before. To drop the label when the queue is empty would race with a writer who has stamped it and has yet to add.

**Test.** `OpenBugsTest.aPublicItemOfAQueueThatOnceHeldASecret` is expected to fail.
