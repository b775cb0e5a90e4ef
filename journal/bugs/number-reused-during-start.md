# A crashed server's number was taken while its successor started

Rank 2, mended. `AbsentStandbyTest` failed once on a busy machine: a killed standby did not start again, with `lock file "postmaster.pid" already exists`.
The dead server had the number 12027 and the new one 12082. So the numbers had gone round in 42 s, and passed the old one just before the start.

We struck a number out of that file only if another process had it already. A free one stayed, and could be taken between our look and PostgreSQL's.
That cause is inferred from the two numbers, as the process itself was not seen. Now a free number is struck out too, and so is that of a process that nobody has collected.
`LockFileTest` fails without that.
