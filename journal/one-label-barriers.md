# No barriers under one label

**Problem.** A service with `one_label` gains nothing from the heap's barriers. A JVM flag left them out, so the policy and each command line had to agree. With the flag alone a service blocked its public work, and with the policy alone it paid for nothing.

The barriers are woven before `main`, long before a policy has come.

| Option | Outcome |
| --- | --- |
| Keep the flag, and refuse a policy that does not fit | Still two places to keep alike, and a change of the policy would stop a service. |
| Weave nothing until the first lease | A running method keeps its old code, so `main` and the server's loops would have no barriers in every other service. |
| **Take them out when the policy says so** | Chosen. The process is first marked as having one label for good. Then a thread weaves the loaded classes again, with only the ways out. It also works when the policy changes later. |
| The same, and put them back for a later enforcer | Not built. A method that began meanwhile would keep no barriers, and that would fail open. |

They go only if no other enforcer has started in the JVM, since its data's stamps would be read by nobody. One that starts later [shares one label](bugs/one-label-beside-another.md) with the first, and the log says so. The test kit's enforcers guard no process and keep their barriers.

To gain `one_label` is a tightening, and to lose it needs the owners, as before.

On a local cluster, 8,000 calls of a method that stores a byte took 3 µs in a service with `one_label`, and 37 in one without. That is one run of each.

**Not built:** a word in the policy for an engine with no agent. `Agent.doWithout()` is still the program's own choice. It needs a new field in the stored policy, and so a new format.

**Test.** `JvmsTest.oneLabelTakesTheBarriersOutOnlyWhereNoOtherEnforcerHasRun`.
