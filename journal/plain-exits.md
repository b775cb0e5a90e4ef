# Handing bytes to a plain exit

A process can freeze between its check and its write. The answer is a kernel timer that kills it when its lease ends.
The open questions were the cost, and how a healthy process avoids being killed.

## One timer a hand-over, or one a lease

Figures are from `HopThroughput` on a busy virtual machine (load average 30 to 60 on 32 cores).

| Timer | File, 1 thread | File, 8 threads | gRPC reply to a plain caller |
| --- | --- | --- | --- |
| None (plain) | 1.3 to 1.4 µs of CPU | 1.5 to 1.7 µs | |
| Armed and disarmed for each hand-over (ea218c7) | 3.9 µs | 5.1 µs | 6 to 8.5 µs added, ratio 0.70 to 0.84 |
| Shared by all hand-overs with the same deadline (5d3d7a9) | 4.4 µs | 2.4 µs | 4.2 µs added, ratio 0.83 |

Hand-overs under one lease have the same deadline, so only the first to begin and the last to end call the kernel. A lone writer
gains nothing, and stayed at a third of a bare append to the page cache.

The timer is absolute, and the kernel's clock is read before the lease's. With a relative timer, a pause between working out the
time left and arming would stretch the lease by the pause.

A pause just before the timer is set makes it fire at once, but the signal is not instant. In a trial that armed an expired timer and then wrote,
the signal came first 6 times in 6, which is no proof. The clock is now read again after arming.

## Leaving the timer armed

Taking the locks and spare clock readings out of a hand-over (fbbc3ac) left a lone writer at 0.37: the two system calls are the cost. Leaving
the timer armed removes them, and was first rejected, because it kills a process that is paused outside any hand-over. An idle service that logs a line
must survive a long pause.

So it lingers only for a writer that is in a hand-over for much of its time anyway: 200 uses in 2 ms, looked at again every 2 ms (d36224c). Three runs each
gave 0.43, 0.35 and 0.33 before, and 0.80, 0.83 and 0.80 after. Eight threads went from 0.75 to 0.80. What is left is 0.3 to 0.5 µs on a write of 1.6: the set of open hand-overs
and the clock are the largest items, at 3.4% and 2.3% of the writer's samples. A slower writer still pays the system calls, on at most 100,000 writes a second.

## Not killing the healthy

A slow reader must not be able to kill a server. So a hand-over is refused with under 0.4 s of lease left, and a watchdog renews
or aborts slow ones. Each transport needed its own abort:

| Exit | Abort | Why |
| --- | --- | --- |
| File | Close the channel | It wakes a blocked write. Other writers reopen it and are checked again. |
| gRPC | Close the socket from the head of Netty's pipeline | Resetting the stream leaves what is in the channel's outbound buffer, to be sent whenever the peer reads. The public API does not reach the socket, so `Connection` uses gRPC's internal negotiator classes. |
| HTTP client | Cancel, on HTTP/1.1 only | There the JDK closes the connection. |
| Servlet, log | Interrupt, again and again | The servlet API has no abort. Repeating is a precaution, as Tomcat's blocking write is believed to swallow an interrupt that wakes it. A single one was not tried. |

`FrozenExitTest` stops a writer halfway through a record, tightens on a real control plane, and continues it. The writer has
died of SIGKILL by then, and the pipe holds nothing of the forbidden end of the record.

## Resting between writes

The timer still killed running processes. A hand-over to an outside server lasted until the response, so a long collection after the
request had arrived was fatal. And a write to a full standard output ignores interrupts, so a 7 s outage of the control plane killed a
process whose log reader was slow.

| Option | Outcome |
| --- | --- |
| No timer for public data | Removing a sink forbids public data too, and a process with allowed data would still die. |
| End the hand-over once the library has sent all | The JDK's client asks for more body while TLS still buffers the last. gRPC has no such signal for a unary call. |
| Set the timer only around the system call | Chosen. The agent wakes a connection's hand-overs before each write that does not block, and fails the write if one has no lease. |

A write to standard output does block, and closing the stream to abort it would end all logging. So it waits in `poll` with no timer,
and then writes at most 4,096 bytes, which a pipe with room takes at once. Another process that shares the pipe can take that room
first, and the write then blocks with its timer set.

A resting hand-over is no longer aborted for want of a lease, so a request that has arrived gets its reply after an outage.
`WaitingExitsTest` stops a process through a whole tightening while it waits for an HTTP reply, a gRPC reply and room on its output. It
lives, gets both replies, and does not print what was forbidden meanwhile.

## What is a constant log message

"No arguments" is not enough, since `log.info("faith " + value)` has none. The JVM interns string constants and not strings built
at run time, so the appender interns a copy and compares references. Interning the message itself would make any message pass.

That test alone leaked: an enum's name is interned too, so `log.info(faith.name())` passed. The message must now also be in
the constant pool of the class that logs it. Only withheld events pay for the stack walk.
