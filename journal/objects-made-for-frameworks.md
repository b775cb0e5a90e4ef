# Objects that are made for frameworks

**The problem.** Constructors had no barriers, as a new object was taken to reach others through a stamped place. A bean or a server's handler does not.
See [preloaded-data-unlabelled](bugs/preloaded-data-unlabelled.md) and [spring-lazy-bean-unlabelled](bugs/spring-lazy-bean-unlabelled.md).

The options were judged from the code, and none was timed.

| Option | Verdict |
| --- | --- |
| Stamp every constructor's stores | Each record of each request would need a stamp. A bean or serialiser that is first needed by a labelled request would raise all later ones |
| Stamp if the constructor read labelled data | A record that copies a list has read. It misses `new Directory(rows)` in a `@Bean` method |
| Raise whoever asks Spring for the bean | An injected bean is never asked for again |
| In no zone, stamp each store with all zones that the thread has left | A worker's count of its requests, and all that a test sets up after its first request, would be labelled |
| **Stamp where the keeper has no barriers** | Chosen |

That gives three rules. A constructor stamps in no zone. An object that a framework makes is stamped if labelled data was read meanwhile.
And in no zone, a value that a scope returns to a method whose variables are not tracked labels all stores, until a tracked method, a bean's making or the task ends.

Final fields therefore have read barriers, which end at one bit unless a field of that name has a stamp.

**A first version went too far.** It also took a method that was running when the agent attached for an untracked one. A client whose `main` asked for a faith and then for a name was blocked at the second,
as `ProfilesApplicationTest` showed. Such a method's variables stay [unseen](bugs/unseen-places.md), as they were.

**What is left.** An object that woven code makes inside a zone, and hands only to plumbing, has no stamp.
