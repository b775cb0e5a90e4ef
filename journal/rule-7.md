# Roots that distrust their disks

## The problem

Raft assumes that a server still has what it confirmed. An early experiment showed Ratis 3.3.0 letting a
voter with an older disk vote, and losing 100 of 200 acknowledged writes. For us a lost write is a tightening that comes
undone. A root cannot tell an honest restart from a restored disk, so it has to treat them alike.

## Options

Only the last was built. The others were dropped on paper.

1. **Keep the peer id, and copy the state from a majority before starting Ratis.** That repairs the log but not the
   forgotten vote. With five roots, B votes for E in term 8 and restarts; A, C and D confirm a commit point in term 7; B
   votes for D in term 8, and both can win.
2. **Keep the id, and join as a listener first.** The leader's record of what that id has matched only rises, and the
   forgotten vote remains.
3. **A new peer id and an empty log at every start.** Raft's own joint consensus then is the rule: the change needs a
   majority of the old configuration, in which the newcomer has no vote. There is one path for a restart, a wipe and a
   new machine, so the rare cases run in every test. A restart costs a snapshot transfer. On a machine at load 60, a root
   went from joining to serving in 1.9 s.

## What option 3 dragged in

**Our own transport.** Successive incarnations share an address, and the leader keeps calling the old id there. From
reading Ratis's server, it checks a request's group but not which peer it was meant for, so the newcomer would have
answered for its predecessor and been counted twice. `RaftTransport` carries Ratis's four messages over the node's own
gRPC port and checks the id. The logs of every restart show that check firing ("is no longer here"). It also left one
port, one TLS stack and one table of roles.

**Cold starts.** When no majority is left, nobody can admit anybody. The survivors stop too, so that a cold start and the
first start are the same case. Each root replays its old log, uncommitted tail included, and the newest becomes the
first snapshot of a new group.

A first sketch let each root found the group as soon as it saw all others waiting. It failed on paper: C, acting on an
old report from A, founds a second group with a restarted B, while A and the earlier B have already committed. So an
incarnation pledges itself to one plan only, nobody starts until all have pledged, and a root that must change its mind
becomes a new incarnation.

**The price.** With three roots, one down and a second restarting, the cluster waits for the third. This is not
avoidable: the live root cannot know that the other two did not commit something without it. Five roots start with four.
There is no force flag. Starting an empty root under the missing name says the same thing, and is the ordinary way to
replace one.

**Rosters.** A frozen root that was replaced, and one lagging root, are a majority of the old roster. So a newcomer
serves only once a majority without itself names it in their grants, and its quiet term starts then.

## Surprises in Ratis

- With the founding snapshot at term 0, no leader was ever elected, and nothing was logged above INFO. Ratis disregards
  the votes of peers whose last term is 0, taking their logs for empty. The seed is at term 1.
- `notifyConfigurationChanged` is also called while a snapshot is installed, not only when an entry is applied. The roster
  is therefore an ordinary command, committed after the configuration change.
- A snapshot received from the leader is not forced to disk. We force it before answering.

## Restores

A backup enters a cold start as one more log, which ranks below every real one of its epoch and vouches for nothing. If
most disks are empty the roots suspend, and an admin must supply the policy. Resuming with the next version number would
have been wrong twice: a running enforcer on lost version 7 would count as fenced for a new version 6, and a new category
could get the id of a lost one that is still in stored labels. So the version jumps and ids are set aside.

Putting all root folders back by hand has the same effect and looks like a normal cold start. This came up while
going over the rules again, not from a test. Holders now pass up the newest version they have seen, and roots that lack it
suspend. If no holder survived either, nothing can tell, and the manual says so.

## Two of three, after an orderly stop

The price above made any restart during a zone's outage a full outage. It is avoidable if the live root knows that the other's disk is the one that left. Only the last of these was built.

| Evidence | Why not, or why |
| --- | --- |
| A mark of a clean stop on the disk | A copy of that disk has it too. |
| The stopping root tells both others where its log ends | It rejoins with one, they commit, its disk goes back, and it rejoins with the other. The model finds that in 97,000 states (`WITHOUT_7_ONE_HEIR`). |
| It resumes Raft under its old id | The group would need no cold start, but Ratis would run from an old store, a second path that few tests would take. |
| **It tells one heir, and those two start from cold** | The founding is the one that four of five use. Reserves carry the traffic meanwhile. |

The heir's own disk is trusted because its process has lived, and its log still reaches what it had flushed. The rule holds in 3.8 million states.
The simulation rejoins roots in this way, but in 100 s of seeds it did not notice the removal of the check of the disk, or of the voters. So `mutants` has no case for them, and `FarewellsTest` has.

It does not help if the heir is the one that goes away, or with five roots: three of those would found a group whose commits are on only two disks.
