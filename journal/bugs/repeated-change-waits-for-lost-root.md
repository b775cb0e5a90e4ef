# repeated-change-waits-for-lost-root

**Found by** an independent tester (a model).

**How it showed.** A change of consent whose root had fallen silent was sent to a second. If that one failed, as it may in an election, or was lost too, the change waited out the first one's 10 s.

**Cause.** The race ended only with an answer, or once every runner had failed. Only the first root was watched, and it took 1.7 s to count as silent, of the 6 s that a fence has.

**Fix.** The root that was asked last is watched, and its failure ends the attempt. Silence shows within 0.9 s. The question that dates a grant is hedged too. A repeat keeps its stamp, so it overtakes none of the member's later choices.

**What is left.** With six threads changing choices and each of three nodes frozen in turn, twice, the slowest commit took 1.5 to 4.3 s on a busy machine. None failed. By the code, the roots write their audit to one warden after another, and wait 3 s for a silent one.

**Test.** `HedgedCallTest.aWatchedCallNeverGoesBackToWaitingForALostNode`.
