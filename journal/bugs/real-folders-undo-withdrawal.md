# real-folders-undo-withdrawal

**Found by** an independent tester (a model).

**How it showed.** Roots came up on empty folders, were given a policy, and acknowledged a withdrawal. Restarted on their real folders, they served at once without it, though the wardens had its record.

**Cause.** A warden keeps a position for each control plane, and showed the real roots only their own.

**Fix.** Before it answers a control plane's first fence, a warden replaces its positions of all others by one that they cannot account for. So they suspend when they return, and their resume takes the withdrawals, the policy and the peers' labels.

**Not taken.** Only reading that cell's audit again. A tightening and the reserves of that time would still be lost.

**Cost.** That way back takes a resume and a vouch, mostly also if a root that is a warden too came back first. `EmptyRootsWinTest` failed on that, and now brings that root back without its warden.

**Test.** `KeptPositionTest`.
