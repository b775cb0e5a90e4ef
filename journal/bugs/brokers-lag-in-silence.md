# A change of policy left the brokers behind, and nothing said so

**Found by** an independent tester (a model), whose recorded run ended with `pmesh doctor` naming missing ACLs for a topic.

**How it showed.** The run's last version barred `ads` from a topic's source, and the brokers still served that topic to `ads`. No record was delivered wrongly, since the enforcers check each. But code that [poses as the adapter](K49.md) could have read it, and a change the other way leaves a permitted reader waiting.

**Cause.** The run committed through the admin API. Only `policy apply` on a local cluster sets ACLs. With `--control`, `--credentials` or `--keep-access`, from the console or by the API, a change gave no sign that brokers must follow it. No ACL had been lost in the run's power cuts: they were never made.
Reading found a second fault. The doctor looked only for missing ACLs, so it passed a topic that was still closed after a loosening, or still open to a reader whom a tightening had barred.

**Fix.** `TopicAccess` now holds the rule of who may read a topic, for the ACLs and for the roots. Their answer to a commit names each topic that is new, gone or has other readers, and all topics at a resume. `policy apply` prints that unless it sets the ACLs itself, also when its fence fails. The doctor reports outdated ACLs of readers.

| Also considered | Why not |
| --- | --- |
| The roots set the ACLs | They do not know the brokers, and have no operator's key. |
| The command compares the two policies | The console and the API would stay silent. |

**Left.** The answer to a commit that is sent again, because the first was lost, has no notes of any kind. The doctor still tells.

**The first fix choked the roots** (many-topics-choke-root, found by an independent tester, a model). It kept every topic's readers for both versions. With 1,800 services and 20,000 topics of different sources, that filled the leader's heap, and the policy could not be applied.
Now it compares one pair of sources at a time and keeps nothing. After 500,000 checks it names the remaining topics unseen, so a policy of that size gets the note at every commit.

**Cost.** A commit of a policy with topics walks the sources of both versions once, and makes those checks.

**Tests.** `StoreCommandsTest.aChangeThatTheBrokersDoNotFollowSaysSo`, `ClosedTopicsTest.theDoctorFindsATopicThatIsStillClosedOrStillOpenToAService` and `TopicAccessTest`.
