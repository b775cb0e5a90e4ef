# id-hashes-collide

**Found by** the developers, and listed as a limit.

**How it shows.** Two text ids with one key of 63 bits share their choices, so his grant lifts her withdrawal. Among 60 million, the chance that any two do is 1 in 5,000.
One hashed key in 64 is also that of a padded number of up to 15 digits, which matters only where members pick such ids beside texts.

**Why it is open.** None of these was built.

| Option | Outcome |
| --- | --- |
| The roots keep a second hash for each key that has chosen, and refuse another id's grant | It closes `opt_out`. Under `opt_in` his grant still admits her, whose id the roots never see. Released choices have no second hash, and the audit's records would need one |
| Keys of 128 bits | The only whole fix. It changes labels, choices, the audit's index, the protocol and the scans' filter, which searches an array of `int8`. Released choices cannot be widened, as their ids are not kept, so both widths would stay |
| Move padded keys away from hashed ones | Integers and hashes take all 64 bits between them |

**Test.** `ConsentOpenBugsTest.twoIdsNeverShareTheirChoices`, expected to fail.
