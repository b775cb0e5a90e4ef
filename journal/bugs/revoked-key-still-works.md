# revoked-key-still-works

**Found by** the developers (models), who listed it as known.

**How it showed.** `pmesh control revoke` returned, and the stolen key still opened a control node that had been away, and the database of a plain `pmesh up`.

**Cause.** The command waited for leases, brokers and keepers. A control node answers some calls with no lease, and a database with no keeper has nobody to tell it.

**Fix.** The command also waits until each control node has the list on its disk, and exits 3 otherwise. In a local cluster it gives the signed list to each server with no keeper, and ends the thief's sessions there.

**Not taken.** Having a node refuse all callers until it reaches a root. Nobody could then ask why the roots do not start, and a node that is cut off but running would still let the thief in.

**Left.** A node that `--without` excuses, or whose disk goes back, accepts the key until it reaches a root. A server with no keeper that is not in a local cluster's folder hears nothing. `UnwitnessedLossesTest` is expected to fail.

**Cost.** A revocation takes up to a second longer, and needs `--without` for a control node that is down.

**Test.** `RevokedNodeTest.aRevocationWaitsForANodeThatIsAwayAndThenOutlastsItsRestart` and `RevocationTest.aDatabaseWithNoKeeperShutsAStolenKeyOutToo`.

## A serial number that is not the key's

An independent tester (a model) saw `revoke --serial` succeed, and access go on, for a serial of another issuer and for an intermediate's own. Nothing can check a bare number, so the answer now names the issuer that it was taken for.
Nodes look only at a peer's own certificate, so an authority cannot be revoked, and its file is refused. The tester also saw a root that had not yet joined tell its status to a revoked admin. Neither has a test.
