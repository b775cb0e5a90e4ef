# Calls that timed out while waiting for credentials cost an instance its turns for good

Found by an independent tester (a model). After twenty such calls, one of two healthy instances got no more.

**Cause.** A call counted as open from when its instance was picked. gRPC reports no end of a stream that was cancelled while it waited for
credentials. With four open and no answer, the instance was taken for frozen, and then had no call to answer.

**Fix.** A call is open from when its headers are written. The finder suggested `streamCreated`. That was not used, since gRPC may still create a stream when the token
comes, and never start it.

**Cost.** One object for each call. A call counts a moment later than it did.

**Test.** `ChannelsTest.callsThatEndWhileTheyWaitForCredentialsCostNoInstanceItsTurns`.
