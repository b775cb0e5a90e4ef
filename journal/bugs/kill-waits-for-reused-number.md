# kill-waits-for-reused-number

**Found by** the developers (models), in a thread dump of a test that hung on a busy machine.

**How it showed.** Closing a node that had been killed a minute before never returned.

**Cause.** For a child that is already collected, the JDK's `Process.onExit` polls its number. The machine's 32,768 numbers had wrapped, and another program's thread had that one.

**Fix.** `Child` waits only for a process that is still alive.

**Test.** `ReusedNumberTest` chooses the number in a PID namespace of its own. It hung without the fix.
