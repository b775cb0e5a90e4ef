# A query that a pipe had not prepared held up all behind it

**Found by.** An independent tester (a model), who read Vert.x's source.

**How it showed.** With the server's answers held back, a prepared lookup never reached the server if a new one was ahead of it. With more than 1,024 texts in turn, every query is new, and a pipe carries one for every two round trips.
Each pattern of nulls among a statement's values is a text of its own.

**Cause.** At a miss of its cache, Vert.x sends nothing more until the statement is prepared, to keep the order. On the primary we promise none.

**Fix.** A pipe prepares its queries itself, which pauses nothing, and sends each once it is ready. Pipes for writes hold two statements at most, and stay as they were. So do those to a standby, whose reads must follow the question of how far it has replayed.
A larger cache would only have moved the edge, at the cost of each server process's memory.

**Test.** `NewTextsTest`.
