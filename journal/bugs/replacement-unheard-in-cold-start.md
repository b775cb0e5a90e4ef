# replacement-unheard-in-cold-start

**Found by** an independent tester (a model).

**How it showed.** One root's machine was gone, and another root restarted, so traffic stopped. A replacement was started at a new address, as the manual says. The others went on probing the old address, and traffic stayed refused.

**Cause.** Roots learned addresses only from a committed roster, and nothing could commit.

**Fix.** A waiting root's probe says where it is. The others ask it there, if the root of that name does not answer where they knew it. The rules of a cold start are unchanged: this reaches the state that restarting them with new flags did.

**The finder's script still exits with 1.** The roots serve again within a second, and wardens grant. But it also waits for `/health/ready`, and its nodes are wardens too, whose audit needs the new `--wardens`. The manual now says so.
A second tester found [old-flags-root-stays-out](old-flags-root-stays-out.md).

**Cost.** One optional field. The simulation has no addresses, so it does not cover this.

**Test.** `ReplacedRootsTest.aReplacementAtANewAddressIsHeardWhileNoMajorityRuns`.
