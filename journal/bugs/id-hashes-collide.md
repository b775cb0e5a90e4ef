# id-hashes-collide

**Found by** the developers, and listed as a limit.

**How it showed.** Two text ids with one key of 63 bits shared their choices. His grant lifted her withdrawal, and `erase --again` after her erasure deleted his rows. Among 60 million, the chance that any two ids do is 1 in 5,000.
One hashed key in 64 is also that of a padded number of up to 15 digits, which is how the tests get such a pair.

**Cause.** A choice held only the key.

**Fix.** Each choice under such an id also has a *check*: the next 63 bits of its hash. The roots keep the checks of all who have chosen, and so see when a second id chooses under a key.
From then on no grant under that key counts, nor do the earlier ones. Audit records have the check, so a resume finds the same. Enforcers get the checks of erased members only, and a sweep or a topic goes by those.

| Option | Outcome |
| --- | --- |
| **Checks at the roots** | No request pays for it, and no enforcer needs an upgrade to obey |
| Keep each id's choices apart, and admit a key if all its ids do | More exact for two members in one deployment of 5,000, at a second way of storing choices |
| Checks at each enforcer | It doubles their memory, and does not help: a label made before his grant names only the key |
| Keys of 128 bits | The only whole fix. It changes labels, choices, the audit's index, the protocol and the scans' filter, which searches an array of `int8`. Released choices cannot be widened, as their ids are not kept |

Only the first was built.

**Cost.** 16 bytes at the roots for each member with such an id who has chosen. Two members who share a key can grant nothing.

**What is left.** Under `opt_in`, his grant admits her for as long as she has never chosen, since the roots never see her id. And a refusal that an earlier release stored has no check, so any id with its key lifts it.

**Test.** `SharedKeysTest`. The rest is `ConsentOpenBugsTest.aGrantAdmitsNoOtherIdThatHasNeverChosen`, expected to fail.
