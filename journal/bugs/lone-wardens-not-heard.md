# A warden that is no root could not suspend the roots

**What happened.** A warden tells the roots at its start of the highest version on its disk, which suspends roots that went back in time. The roots took that command only from other roots.
A warden of a cell of its own still handed down nothing older, but other wardens could, and `status` showed no suspension.

**How it was found.** By reading `ConsensusService`. The test of this witness uses wardens that are roots too.

**Fix.** Any control node may submit that command. `AdminApiTest` checks it.
