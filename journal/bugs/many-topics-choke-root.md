# many-topics-choke-root

**Found by** an independent tester (a model).

**How it showed.** A policy with 1,800 services and 20,000 topics filled the leading root's heap, and could not be applied.

**Cause.** The first fix of [brokers-lag-in-silence](brokers-lag-in-silence.md) kept each topic's readers for both versions.

**Fix.** It compares one pair of sources at a time, and stops after 500,000 checks. `kafka acls` and `doctor` still hold all readers, and were not tried at that size.

**Cost.** So large a policy gets the note on ACLs at every commit.

**Test.** `TopicAccessTest`. It was not run without the fix; the finder's script was.
