# Values that change in a cache, and caches of metadata

## The problem

A trial with stock libraries found faults on both sides. A request took a list from a cache or session, added a member's faith to
it, and a later request sent the list to ads. And Guava's `EventBus` keeps a static cache of class hierarchies, so the first
event of a class gave its request's label to every later one.

## Changes in place

| Option | Why not |
| --- | --- |
| A mutable value gains the label of every request that takes it | A list of countries is closed to ads by the first request that also reads religion |
| The same, for the JDK's collections only | That list is an `ArrayList`, and a bean still leaks |
| Compare size and `modCount` | It misses `set`, a `put` to a known key, and beans |

So each read takes a fingerprint, and only a changed one brings in the labels of those who held the value. These options were
weighed and not built. The walk stops at 512 parts, to bound the cost of a hit. It runs outside our lock, since a synchronized list takes its own.

The table is weak by value, so it cannot hold zones: a zone refers to its request, and that to the session and the value. It holds
a `Level`, which has only the label and whether the request is over.

A holder is forgotten once its request is over and the value is seen unchanged. Keeping it would catch a task that outlives the reply,
but would give each later change the label of every earlier reader.

## Metadata

A key that is a `Class` is not enough: `cache.get(Profile.class, type -> profile)` holds real data. The loader must be a library's
too, and either have no fields or be the one that the cache was built with. It then runs in a zone of its own, so whatever it does read still labels the entry.

## Meters

Labelling every meter that a request makes would close the metrics endpoint on the first request, since frameworks make theirs lazily.
So a meter has a label only if the application made it with a word that is no literal of a calling class. The stack is read only when a meter is new.
The first version took the JVM's meters for the application's, because the application calls their binder. It also guarded Micrometer's
`scrape`, which code that holds Prometheus's own registry goes round.

## Thread locals

They came later: see [unknown holders](unknown-holders.md).
