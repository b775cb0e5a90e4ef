# stale-pid-stops-database

**Found by** an independent tester (a model).

**How it showed.** After a power cut, another process of the database's user had the old server's number. `pmesh node database` ended with
`lock file "postmaster.pid" already exists`.

**Cause.** PostgreSQL asks only whether a process of that number exists. A keeper removes the file, but nothing did for a server without one.

**Fix.** Before any start, `LockFile` strikes out the number if that process is seen to work in another folder. The finder proposed deleting the file
whenever no server is found. That trusts an absence, and would also drop PostgreSQL's check for children of the old server that still hold its shared memory.

**Cost.** None. Where `/proc` does not show the process's folder, the start fails as before.

**Test.** `PostgresNodeTest.aCrashedServerStartsThoughAnotherProcessHasItsNumber` failed without the fix. The finder's script passes.
