# header-id-binds-nobody

**Found by** an independent tester (a model).

**How it showed.** `X-Member: zoé` and `X-Member: 42, 42` reached ads after those members had withdrawn.

**Cause.** The server's ISO-8859-1 text was taken for the id, and almost any text passed for a member who had never chosen.

**Fix.** The header's bytes are read as UTF-8, and only a [sure id](../sure-ids.md) names a member.

**Cost.** A request with any other id has unknown members.

**Test.** `EdgeMembersTest` and `IdsTest`.
