# Tests that failed on an overloaded machine

Several suites ran at once on 32 cores, at a load of 130 to 170.

| Test | What happened | Done |
| --- | --- | --- |
| `ShortRunTest` | Flows to one service never began before the first faults, and stood still for 20.5 to 27.5 s unexcused, where 20 are allowed. The same test passed in another run at that time | Nothing. Its bounds stay |
| `PrivacyAnswersTest` | Its 6 s of traffic made no affinity data | Nothing. That load is the cause is likely, and not proved |
| `StoreFaultsTest` | Cold services had acknowledged no write by the first fault, at 7 s | It has a warm-up of 15 s. An independent tester (a model) found that the warm-up's label could mask the loss of the first one, so it writes a category of its own |
| `EnrolledSampleTest` | Once, an extra label, just after another test had timed out | No cause was found in 14 forced timeouts |

Three of the control plane's fault tests were given a term of 10 s so as to excuse no refusal. Two independent testers (models) judged that easier, and they have their terms of 3 and 5 s again.

Two Kafka tests had been judged a little easier than those that they replaced. `FailedRecordTest` again wants the exact transactional id in the fencing, and now its producer id and epoch too.
For `BrokerRecoveryTest.awaitInSync`, see [kafka-mark-outlives-catch-up](kafka-mark-outlives-catch-up.md).

## ProfilesApplicationTest wrote credentials on a thread that had held a faith

Since work that is handed on carries its thread's past, the test's in-process `pmesh why` could not issue itself a certificate, and the test timed out. That block is right, so the test now issues the certificate
first; no assertion changed. One earlier run passed after about 150 s of the same wait.

The old test was run again with each attempt recorded. All 1,114 attempts in 163 s were blocked and had the same past, across two forced garbage collections.
Then `pmesh why` was run on the same folder from another process. That issued the certificate, so the test needed no write and passed within seconds.
So a look at the hanging test from outside would explain the earlier pass, though nothing records that there was one. The search found two real losses that this test does not meet:
[other-enforcer-clears-past](other-enforcer-clears-past.md) and [library-drops-past](library-drops-past.md).
