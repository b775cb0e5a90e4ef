# A program got a forbidden combination in two deliveries

**Found by** an independent tester (a model).

**How it showed.** A training program read a city and later an age, which it may not have together. It could then send nothing.

**Cause.** Each delivery was checked alone.

**Fix.** Every hand-over to a program first asks `Intake`, which checks a new category together with those that the program or the request holds. Kafka skips such a record like any forbidden one.

**Cost.** The part that comes first decides which other part a program never gets. [Other peers](combination-across-peers.md) came later.

**Test.** `LastingLabelsTest.aForbiddenCombinationDoesNotArriveInParts`. `StockKafkaClientsTest` had held the bug as intended, and now holds the opposite.
