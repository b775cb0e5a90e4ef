# Members in headers

**Problem.** With consent, over half of the main job's requests failed. A header has [a number for its label](birth-stamps.md), none is used again, and nearly every request has a new label: it names a member, and the second and edition of her choices.
A heap of 1 GB had numbers for 126,000 requests. After that each array and list took a weak reference, and `Ranking` ran 11 times as long as with no agent, a matrix's inverse 142 times.
The project's benchmark hid this, as it cycled through 10,000 members. Each of its requests now has a new one.

## Options

Nothing tells when the last object with a number has died. So something must be paid for each object, or be kept for ever, or be forgotten. Only the last was built.

| Option | Why not |
| --- | --- |
| A weak reference for each stamped object | It is what the weak table costs the collector |
| A compact log of all requests | 16 bytes each is 1.4 GB a day at 1,000 a second. With a limit, the cliff only comes later |
| The member, or a fingerprint of her, in the header | The hash code must tell requests apart, which leaves 20 bits. A collision would leak |
| Keep the numbers of requests that write to a shared place | Nearly all do |
| Keep a number while its `Label` lives | A place keeps its old label if that covers the new one, so a member's second write would lose hers |
| **Forget the members, unless something that the request stored still lives** | Chosen |

## What was built

- **A number stands for a rank and categories:** "this request's second label with members, which has religion". The hash code says which request. The fast paths compare a row of headers in place of a number.
- **A legend** has the whole label. The last 32,768 lie in a ring of bytes, which the collector never copies.
- **A value that a request stores in a shared place** is an anchor. If it outlives two collections, it keeps the request's legends. So does an object that another request reads.
- **An object that outlives its legend** keeps its categories, and its members are lost. No purpose with consent admits that. So a route that the anchors miss blocks needlessly, and cannot leak.
- **A buffer that all members write** has the reader's own number as its summary, where it had none and took the slow path for each item.
- **A roster remembers** the last two that it contained. Two fields that had gathered the same members apart were compared in full at each write.

## Measured

Thread CPU and pauses under consent, over the same with no agent. Each request is of a new member. JVMs took turns of 15 ms on one core.

| | Before | After | After, without consent |
| --- | --- | --- | --- |
| `Ranking`, once the numbers had run out. One run on a crowded machine | 11.1 | 2.1 | 2.2 |
| A matrix's inverse, the same | 142 | 6.3 | 6.4 |
| A stream that groups, the same | 14.7 | 2.0 | 1.9 |
| A buffer that all requests write. Three runs on quiet cores, with [shorter barriers](shorter-barriers.md) | 21; 25; 23 | 1.5; 1.4; 1.8 | 1.3; 1.3; 1.4 |
| Two fields that all requests write, the same | 463; 551; 510 | 94; 87; 3.6 | 2.7; 3.5; 3.0 |

The last row is not mended. Until a place has gathered 16,384 members, each request that writes it joins rosters, and compares them once in full.
A map that all members write also costs five times as much as without consent.

## What failed

**Anchors with a cell and an entry in a skip list at once.** In the benchmark few requests stored anything. In the stand-in all do, in objects that die with them but that another of their threads had made.
On a tenth of the fleet that took 2.6% of the services' CPU, and filled the old generation. A store in an object of the request's own is now no anchor, and the others wait in a list of weak references.

## Loaders

A loaded city still follows the consent of whoever asked first. Two ways were thought through, and both would leak.

- *Give the entry only the label of what the loader read.* The value's own fields and lists would need the same narrowing, and so would all else that the loader writes. A key that is a faith could then be stored with no label.
- *Run the loader of a class under `heap_exempt` in a fresh zone.* That needs no new format. But its calls would lose the key's label, under an approval that owners gave for something else.

It needs an entry of its own in the policy.
