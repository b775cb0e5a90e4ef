# K44

Open, rank 2.

**Found by** the authors of the guard. A process that is paused past its lease during a write is killed.

**Why it stays.** The process may stop after its last check and before the system call. It runs no code before that call once it goes on, so only the kernel can keep the write from happening after a tightening is acknowledged.

| Way | Why it is no fix |
| --- | --- |
| A signal whose handler closes the descriptor | Java's handlers run on another thread, too late. A native one needs a library of our own, and a write that waits in the kernel goes on when its pipe has room unless the signal is pending on that very thread |
| `io_uring` with a linked deadline | The write is tried before the deadline is looked at, and containers commonly forbid it |
| A helper process that writes | It can be paused at the same point |
| The fence waits for the process | One frozen process would stop every tightening |

None was built.

**Test.** `KernelTimerTest.aProcessStoppedInAHandOverDiesWithItsLease`, whose last assertion is expected to fail.
