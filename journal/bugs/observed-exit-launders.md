# observed-exit-launders

**Found by** the developers (models), who listed it as known.

**How it showed.** An observing service gave a faith to an unlisted command. A service that enforces ran the command, and read it back as public.

**Cause.** The observer had raised a mark under the command's name, but enforcing readers asked only about listed peers.

**Fix.** The directory says whether any version has had an observing service. If so, reads from unlisted commands, ports and addresses join their marks too. With no lease they go by the last copy.

**Not taken.** Asking in every mesh would make health checks on unlisted ports depend on the roots. One mark for all unlisted exits would label every command's output.

**Left.** A restore of the roots loses the marks of unlisted peers since the backup. A mesh that stopped observing before this release does not get the flag.

**Cost.** Once a mesh has observed, a first read from an unlisted peer needs the roots.

**Test.** `ExitsOpenBugsTest.whatAnObserverGaveAnUnlistedCommandComesBackLabelledToOneThatEnforces`, which was expected to fail before.
