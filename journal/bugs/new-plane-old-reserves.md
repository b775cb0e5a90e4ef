# new-plane-old-reserves

**Found by** reading, and again by an independent tester (a model). It came with [reserves](../reserves.md).

**How it showed.** All roots are founded anew on empty disks, under the same authority. A service that is cut off keeps its reserve, and uses the old policy for up to 90 s after the new plane's first is acknowledged.

**Cause.** Empty disks cannot tell a first start from a second, and the roots took each for the first.

**Fix.** A founding that no disk vouches for waits as a restore does, unless every founder proves that it is the first of its name. The authority gives that proof once for each name, as a file
beside the credentials, and the root deletes it before it serves. It is void once the authority is an hour old. So a trial starts at once, and a site that is set up at leisure waits 90 s, once.

| Not taken | Why |
| --- | --- |
| Always wait | 90 s for each demo and test. |
| A flag that says "this is the first start" | It stays in the unit file that also starts the second. |
| Go by the authority's age alone | Wrong for every rebuild in that hour. |
| No reserve longer than the plane's age | Sound, but a first start would wait as long as its authority has existed, and a young cluster would ride out no outage. |

**Second fix.** In an authority's first hour, unspent proofs could be had from copies of the roots' folders, or from a copy of the authority, which `pmesh up --authority` itself makes.
The proof and the authority's list of names then said in which inode, at what change time and in which boot they were written, and counted nowhere else.
The inode alone is not enough, as `cp -a` over a folder keeps it. [K58](K58.md) could not use the change time, because `chown` moves it. Here that costs one wait.

That left a file system that is rolled back to a snapshot with no reboot, which brings back the very files.

**Third fix.** No stored proof can survive that, so none is stored. The process that makes an authority remembers it, and hands the proof to the first root of each name that it starts, in the environment of that one process.
The root forgets it before it serves. The files, their inodes and the hour are gone.

**Cost.** Only `pmesh up` on one machine, with a new authority, now starts at once. Any other new control plane waits 93 s for its first policy, once, and that cannot have `opt_out` consent.
`pmesh bench` and the promise check start and end all their enforcers, and vouch for their copies.

**Test.** `LostReservesTest.aNewControlPlaneWaitsOutTheReserveOfAnEnforcerThatNeverHearsOfIt`, and `FirstUseTest.onlyTheChildThatIsHandedTheProofHasIt`, where a root finds its files as they were issued.
