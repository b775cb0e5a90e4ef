# The slowest tightenings with 25,000 tables

**Problem.** With 2,000 enforcers the p99 was 1.3 s, for no known reason. With 20 tables it was 205 ms.

The collectors' logs showed young pauses of 700 to 800 ms in the enforcers' processes, whose heaps were two thirds full of policies:
about 7 MB each, most of it strings and hash map entries. And for each change every enforcer built the changed section again.

- A change that only edits rules now shares the section's names and index (756a264).
- The index is one array, and equal names are one string (58e13ac). Its hash is seeded, since names with one `hashCode`
  are easy to write and would make it quadratic. One enforcer's benchmark heap went from 16.0 to 13.5 MB. Enforcers in one
  process share the names too, so this benchmark gains more than a real fleet does.
- A mask could only build on that of the version just before. A rarely used one was compiled whole, on a request's thread, which was
  17% of the enforcers' profile. It now builds on any of the last 64 (d55429b).

The p99 went from 1,234 to 272 ms, and the median from 321 to 180, in one run each. I did not measure the three apart.

**A wrong conclusion.** A profile caught a root parsing the whole text in mid-run. The admin's client left its root whenever a ping took
50 ms, and the next root had never seen the text. Three roots and two slow changes fitted so well that the message of 04107c3 calls it
the cause. Then I timed commit and fence apart on the old code, and its slowest commit took 222 ms: the 1.3 s was in the fence. The
change stays, as it is what an admin meets after a failover: roots compile the current text in the background, and a client waits 300 ms for its root.

With 20,000 enforcers and 20 tables none of this helps, and the p99 is still 1.6 s.

## Reads of the registry

A read is an empty Raft entry, and Ratis followed each entry with another that tells followers of the commit. A reader needs only the
last entry that changed something, so the leader now answers with that one's index, and sends a follow-up only after such an entry.
That halves the entries of a read. I did not measure the CPU that it saves. I left Ratis's own linearizable reads untried, since I
could not check in its source that every one waits for a fresh round of heartbeats.

A second reader, going over this, found an older fault. That index was compared with the asker's log even if it came from a later Raft
group. So one root of five, frozen while the others started from cold, could answer a read from its old state. The answer now names its group.
