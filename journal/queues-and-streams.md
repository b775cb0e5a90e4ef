# Items that pass through queues and reactive streams

## The problem

With the agent in place and all known cases holding, an independent trial wrote 124 small programs from the manual alone. 37 leaked.
The worst needed neither a field nor an `enter`: start-up subscribes `subject.observeOn(io).subscribe(send)`, one request emits a
public item, and a second emits a faith while the first is being handled. The scheduler's task had the first request's zone, and
drained both items. Six more followed the advice of our own error. A worker in no zone was refused, called `enter` for each
item, and then sent the item as public.

The wrong guess was that "no zone is only a refusal". It is, until the developer cures the refusal.

## Queues

| Option | Verdict |
| --- | --- |
| A label for each item, by identity | One interned string is the same object in every queue, and a Disruptor's slots are reused. |
| Refuse labelled items that are not sealed | Breaks a queue between the threads of one request, which is harmless. |
| **One label for a queue, which sealed items do not raise** | Chosen. It is never too low, and the cure for "too high" is one call. |

Pools, gRPC and loggers use the same queue classes in every request. Whose queue it is gets decided once, by a walk of the stack at its
first labelled item. Until any application queue has a label, taking costs one read of a flag.

A worker in no zone keeps what it has gained. Dropping that at its next `take` would lose the label of a batch. This showed at once in our
own tests: `LinkedTransferQueue.clear` polls, so the test's thread kept religion and 13 later tests failed.

## Reactor and RxJava

Behind a sink can be any chain of buffers, windows and timers, each with storage of its own. Labelling every operator would be the list of
hazards again. One label for the whole library would close every scheduled task of the process after one faith. So a sink that application
code feeds refuses labelled data unless it is sealed. The operators that share a subscription are few, get their values from upstream, and
are common for tokens and settings, so those carry a label. Their subscribers may be waiting before the value exists, and are raised when it comes.

A subject that is subscribed to another stream, and an emitter that code keeps for other requests, got the same refusal later.
