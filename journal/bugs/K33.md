# K33

**Found by** the authors of the guard, and listed as a limit. Its part about the engine's settings was mended with [small-differences](small-differences.md).

**How it showed.** A batch of two equal inserts with `ON CONFLICT DO NOTHING` gave its row the serial number 3.

**Cause.** The batch was tried as one statement and undone, and a sequence is not undone.

**Fix.** A batch with `ON CONFLICT` runs entry by entry if a column takes its value from a sequence. Any other batch that gives way after it has run then fails anyway.

**Cost.** Such batches are slower. That was not measured.

**Test.** `DriverParityTest.batchWithAConflictSkipsNoValueOfASequence`, the former expected failure.
