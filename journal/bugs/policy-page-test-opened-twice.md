# The policy page's test raced with a second opening

**Found by** a full run of the checks on a crowded machine. `PolicyPageTest` expected version 1 in the editor, and found version 2.

**Cause,** from reading the code. While the view is not drawn, a poll opens it again. If that opening reads the policy after the test's commit, the page rightly shows version 2 in both text and history.
The test also held the page after its second read, so the commit never fell between the two.

**Wrong guess.** A status call in flight. Those go one at a time, and the test had held one.

**Fix.** The page is unchanged. The test hides the page, which stops its polls, and commits after whichever read comes first. Then it shows the page again and expects it to catch up.
