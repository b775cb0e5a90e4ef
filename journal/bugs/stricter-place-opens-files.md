# stricter-place-opens-files

**Found by** an independent tester (a model).

**How it showed.** Adding `ads` to a folder's purposes needed no approval, and let a copied faith reach ads.

**Cause.** A file with no stamp has its place's present purposes as its label. Approvals looked only at what the place admits.

**Fix.** One method gives that label to the agent and to approvals. Unless the new label covers the old, the owners of all restricted categories approve.

**Cost.** To remove a `file:` entry, or to end its observing, needs them too. The diff lists the approval, and no gained flow.

**Test.** `UnapprovedChainsTest`.
