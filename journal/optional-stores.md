# Optional stores, under true names

**Problem.** Our builds of Kafka and PostgreSQL were one module, `pmesh-local`, described as a way to start processes. Whoever needed a child process got both stores, and nothing had shown that the promises hold without them.

## The moves

`stores/common`, `stores/kafka` and `stores/postgres` keep their class names, so one substitution moves any import. No stored file has a class name: Kafka's settings are made at each start.
A folder made by 82dfd128, with three brokers and three copies, came up whole. The promise check maps the two main classes back when it upgrades from a build with the old jar.

Balancing and admission went to `traffic`. Keeping the package `dev.pmesh.grpc` there would have spared users two imports, and split a package over two jars, which the module path refuses.
`EventLoop` stayed in the adapter, since it tells the agent of its threads.

## The promise check on unmodified stores

| Run | Machine | Result |
| --- | --- | --- |
| `processes`, seed 11 | Shared cores, load over 100 | No leak or loss in 52,112 transfers under 28 faults. Five flows stalled for 21 to 29 s unexcused, against a bound of 20. One of them, `POST ads`, uses no store. |
| The same | 8 cores to itself | No violation in 81,669 transfers. The longest unexcused stall was 11.5 s. |
| `crashes` with `--consent`, seed 12 | 8 cores to itself | No violation in 66,476 transfers under 26 faults |

A kill is no power cut, so these runs cannot see a missing sync. Patroni was not tried: the primary comes back in place.
