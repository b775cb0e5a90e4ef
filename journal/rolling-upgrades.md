# Formats that rise only once all can read them

**Problem.** The last upgrade stopped every service of each database, which a fleet of 1,800 cannot do. Nothing knew which builds ran, so a new writer could not tell whether an old reader was left.
An old Kafka consumer takes an unknown header for a damaged one.

## Saying what one reads

| Option | Why not, or why |
| --- | --- |
| One number for the whole build | A broker would have to restart for a change to a session's format, and `status` could not say what is at stake. |
| A field in the lease request | It is sent with every renewal, and stores and Raft have no lease. A starting service of the earlier build would only time out. |
| A header on every call to a control node | Chosen. One interceptor on each side covers services, stores, wardens and roots. The earlier build prints the refusal of its first call as the reason why it cannot start. |

The header names only what a build reads beyond the last release without a table. So that release, which says nothing, needs no case of its own, and a reserve's entry has only the few that have changed since.

## Deciding

**By an admin, not by itself.** "All can read it" is true by accident whenever the old services happen to be down: at night, or just after the control nodes' upgrade. The step cannot be undone, so a person takes it.

**A count is not enough.** The first design counted the holders of grants and reserves, and committed if all were new. But an old service can start between the count and the commit, and a warden that has restarted
has forgotten its grants. So the count only spares such services, and safety comes from the fence: require the version in a new edition, wait until that is fenced, and then allow writing.

**A wrong guess.** It seemed enough to give an old holder no more grants and to ignore its reports. But it would get the new edition from one warden, and report it to a second that lags and knows of no requirement.
That one would raise its grants and file its reserve at the new edition, and the fence would pass with 90 s left on it. So an old holder is sent no later edition at all, and looks like a frozen one. A warden takes that edition only with the directory that has the requirement, as for revocations.

**Roots of the earlier build** would skip the new commands and ignore the table. So those commands, and a state that has the table, have format 2, at which such a root stops with a message. That is also the first real format to go through this.

**A restore** could bring back a table from before the upgrade. Wardens keep it beside their cells, and give it back. A service keeps the highest that it has heard.

## Left

- Brokers and keepers hold no lease. They count until they call from a new build, and `--without` is the operator's word. Nothing stops one that comes back all the same.
- Commands are not refused by their build, so that `status` always works.
- If the roots and all wardens lose the decision together, an old service gets a lease again. It then meets versions that it does not know, and must refuse them as before.

**From 98179f1a, by hand.** Three control nodes of that build were restarted on this one in turn, beside a service of the old build that sent without a pause. All its 42,877 transfers passed, and so did the 13,645 of its successor.
`control upgrade` was refused until the old service's reserve had run out. Afterwards an old root stopped on its folder with "the roots' state has format 2". On an empty folder it waited in silence, and `status` blamed its `--roots`, so `status` now names a control node that is shut out.

**Tests.** `RollingUpgradeTest` compiles the table with one number raised, and takes three control nodes and the services to that build one by one, with no transfer refused. `LeaseTest` has the holder that slips past the count.
