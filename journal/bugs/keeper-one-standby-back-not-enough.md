# A primary and one returned standby served nothing

Found by an independent tester (a model).

**How it showed.** After both standbys failed together, one came back, and even `touch whole` did not help.

**Cause.** A restarted keeper cannot know that the primary's term is the newest, and the primary called no election.

**Fix.** On the operator's word, a primary with no lease resigns, and the two elect.

**What was wrong on the way.** Letting the word accept the old term would be unsafe: the absent copy may have won a newer one, and would outrank the commits made meanwhile.

**Cost.** It still takes the operator, or the third copy.

**Test.** `FailoverTest.operatorsWordLetsAPrimaryGoOnWithOneOfTwoStandbysThatFailedTogether`. It failed when the primary did not resign.
