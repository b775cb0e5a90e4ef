# real-disks-join-empty-roots

**Found by** a model, as a lead.

**How it showed.** All roots come up on empty folders by mistake, and are restarted on their real ones in turn. Each joined the empty group and set its disk aside.

**Cause.** A root joined any running majority.

**Fix.** A root whose disk or backup has a policy does not join a group that has none, and logs why. Once most have left that group it ends, and the roots start from their disks.

**Cost.** The first root is no member until the second is restarted. If somebody applies a policy to the empty roots meanwhile, it joins as before.

**Test.** `EmptyStartTest.rootsThatCameUpEmptyGoBackToTheirFoldersOneByOne`.
