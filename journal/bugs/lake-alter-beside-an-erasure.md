# A change of a lake table could commit beside an erasure

Found by an independent tester (a model), in [the last check of the new stores](../last-check-of-new-stores.md).

**Problem.** An erasure kept writes of rows and renamings of tables out. `COMMENT`, `ANALYZE`, `DROP TABLE` and all other `ALTER`s went on.
Beside a client that added and dropped a column, 4 of 8 erasures failed on that table, and her row stayed. Beside one that dropped tables, 3 of 5 failed.

By the code it could also lose a table. An erasure removes orphan files with a retention of 0 s, and a metadata file that is written but not yet committed is such a file.
That was the first guess at the four failures, and it was wrong: after some 1,500 changes beside 8 erasures, every table was whole.

**Fix.** These commits take the same lock as writes, and are refused in the same way if an erasure has run since their statement began.

**Test.** `TrinoTest.noChangeOfATableCommitsBesideAnErasure`.
