# Replies of a server that does not block went out unchecked

It was a limit in the manual, for Tomcat, Netty or gRPC with no adapter.

It was mended by an earlier change: such a reply is checked against all that the process has held. The price is that a management port needs the filter too.
[Holders](../unknown-holders.md#servers-that-do-not-block) has the reasons.

**Tests.** `UnfilteredServletsTest` and `UnguardedPartsTest.onlyTheAdaptersServerRepliesOnceTheProcessHoldsData`.
