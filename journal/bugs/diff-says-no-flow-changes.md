# diff-says-no-flow-changes

**Found by** an independent tester (a model).

**How it showed.** A service got another purpose, and then a combination was denied. Its verdicts flipped both times, the diff said "none", and the
first needed no approval.

**Cause.** The diff compared single categories with no declared purposes, and looked at a source only if it grew. The approvals did the same.

**Fix.** `WholeLabels` judges the label of each source and combination on both sides, for a writer and for a peer with no enforcer. It lists those
whose change no category's line accounts for, and what a first source opens. Opening data that its declared purposes kept out asks the owners of its
categories.

**Cost.** One check for each distinct source label and group of destinations. A new destination can now need the owner of a category that may go
anywhere, if a source declares purposes for it.

**Test.** `ReviewTest`: three examples, and 300 seeded pairs of policies, in which each source whose verdict changes must be in the diff and each such
gain must have an owner.
