# An input is never committed by the clock

**The problem.** A late task cannot be told from an endless one, so the wait for a handler's tasks ended after 30 s, and the input was committed. Each loss that testers (models) then found
got one more rule: a clock that restarts while a queue moves, four generations of horizon, and an excuse for each place in the code, found by a stack trace for every task, with 64 witnesses each.
Most of the files `bugs/kafka-*` are those rules. Slow tasks, periodic ones, sealed items at a rebalance and tasks that a closing pool cancelled were still lost.

| Option | Verdict |
| --- | --- |
| A longer limit | Has the same gap, later. |
| Hand the input over again at the limit | A task that needs longer never finishes, and each try adds one to the pool that is too slow already. |
| Wait only for a stage that the handler returns | The simplest, and every program that hands on a task as the manual said would lose outputs in silence. |
| **Wait for ever, say so in the log, and let code detach work** | Chosen. |

Time now only makes the consumer complain, or lets a closing one leave without committing. The error names the task by its class, so no stack is walked.
`Tasks`, `Turns` and `Outbox` are deleted, and with them the tests of their clocks and excuses.

- **A dropped task** fails its call. The pool tells before the future is cancelled, or the consumer could see a finished task and commit. A call with a dropped task waits for nothing more, since the stages behind that task never end.
- **A sealed item** is work like a task, where it used to hold back only regular commits. Its worker's failed send now brings the input back.
- **A task's first write to keyed state,** after the consumer had gone on, was stored by itself and could count twice. It is now refused, and the input's next call waits. That replaced a queue of earlier calls with a limit of its own.
- **A bare item in a queue** was at first not waited for, since pools of buffers get the same `add`. [That lost outputs](bugs/kafka-work-unseen.md), and it is now.

**Cost.** A handler that starts a worker or a timer on first use stops its commits until it is changed to `Zones.detach`. With transactions, a worker that waits for a full batch of sealed items never gets one.
Both are loud, and lose nothing.

## The split

The adapter's one package of 46 classes is now the public types and six internal packages: `client`, `label`, `call`, `produce`, `state` and `consume`, beside `admin`.
`call` knows of records, transactions and drafts only through interfaces, so the last three depend on it and not the other way. A call's flags became four sealed stages.
