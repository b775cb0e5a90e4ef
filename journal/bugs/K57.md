# K57: a blocking stub gave out a message after the tightening

**Found by** the developers (models), through a failing test. They wrote it into the manual as a limit.

**How it showed.** `hasNext` fetched a message with religion, a tightening was acknowledged, and `next` still returned it.

**Cause.** The check ran when gRPC's iterator was handed the message, and the iterator may keep it for any time.

**Fix.** The iterator asks for one more message just before it gives one out. There the call checks the waiting message again, if the policy's version has
changed or the lease has lapsed, and throws. It throws at each later `next` too, since the iterator still holds the message. Checking every message
twice would have been simpler, but would double its count in `audit flows`.

My first version checked the last message that had arrived. A reader that never calls `hasNext` has taken that one already, and was blocked for it.
So the call counts what it has asked for, to tell the two apart.

**Cost.** One object and two looks at the lease for each message of a blocking stream. The kind of stub is read through gRPC's `InternalClientCalls`.

**Test.** `StreamsTest.aMessageThatABlockingStubHasFetchedIsCheckedAgainWhenItIsTaken`, which was an expected failure, and `oneThatTheNewPolicyAllowsIsGivenOut`.
