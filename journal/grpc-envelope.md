# Where a gRPC label travels, and where it is checked

All figures are from `HopThroughput grpc` (unary protobuf echo, 32 in flight, direct executors, both sides in one JVM) on a
32-core machine with a load average of 30 to 115. Plain against plain gave medians of 0.92 to 1.08, so a difference of under
0.1 in one run says little.

## The problem

Stream messages have no metadata, so they need an envelope. Unary calls could use metadata, but an early measurement put
one entry each way at 1 to 2 µs, which was the whole budget. So every message has an envelope, and a unary call that succeeds
adds no metadata at all. The metadata variant was not built.

That only works if the request's headers wait for the message, so that one label covers both. Reading grpc-java showed that the
wait is needed anyway: its stubs run a unary handler at half-close, not at `onMessage`, so a check in `onMessage` can be
arbitrarily older than the delivery. The contract's in-flight case puts its tightening in exactly that gap.

## Checksum first, or last

| Envelope | 200 B | 65 KB | CPU added at 65 KB |
| --- | --- | --- | --- |
| The shared `Seal` in front, message copied to an array on both sides (ea218c7) | 0.88, 0.89, 0.89 | 0.79, 0.70 | 60, 57 µs |
| Checksum last, message streamed out and read in Netty's buffers (8ac2f0b) | 0.91, 0.92, 0.90 | 0.93, 0.84 | 20, 11 µs |

Each figure is one run's median ratio to plain gRPC. The second form stays, at the price of a checksum of its own beside `Seal`,
and of borrowed buffers that must be closed. The tests ran clean under Netty's paranoid leak detection. A small call costs 2 to
4 µs more CPU than a plain one of 21 to 27 µs, for two transfers with two checks each. A profile of the first form, with few
samples, showed no hot spot.

## Short messages in one array after all

Streaming into Netty's buffers suits long messages. For a short one it meant three writes, a checked stream and a chain of
buffer views. Up to 8 KB the envelope is now one array on both sides (8727c46), and the same commit drops two lambdas around each
callback, a weak-keyed cache and a look-up in the TLS session. On four pinned cores of a busy machine, one run each, 200 B went
from 0.87 to 0.91. A quiet machine then gave 0.92, 0.98 and 0.92.

Part of the earlier miss may have been the benchmark. A profile had the compilers at a fifth of all samples, so the warm-up went
from 10 to 30 s. The two runs above both had the longer one.

At 65 KB the quiet machine gave 0.80, 0.82 and 0.82, with 35 to 50 µs added, while a plain caller of the same server, who gets no
checksum, had 1.0. The next section explains most of it. Checksumming 65 KB takes 1.4 µs when it is in cache, and the profile gives the four
passes about 20 µs, most of it the first touch of the bytes, which a plain call pays in its copy. On a busy machine the miss did
not show: 0.95 as it is, 0.95 without the receiver's checksum, and 0.87 with a copy in place of the borrowed buffers.
An earlier quiet run had given 0.88, so the code from before 8727c46 was run in turn with it on pinned cores: 0.92 and 0.91 before,
0.89 and 0.86 after, with 31 and 16 µs added against 18 and 25. A small loss cannot be ruled out, though long messages take the same path.

## Where the time goes at 65 KB

Wrong guess: each variant had whichever event loops gRPC dealt it, so the gap might be the threads' placement. With the same two loops for all it was
0.82. Profiling each variant's slices apart gave this, in µs a call on a busy machine, where the ratio was 0.93:

| Where | Plain | Guarded | Guarded, checksums skipped |
| --- | --- | --- | --- |
| Four passes of the checksum | | 12.2 | |
| Parsing, which finds the bytes in cache after the checksum | 21.7 | 14.2 | 19.0 |
| The adapter's own code and its borrowing of buffers | | 5.5 | 5.5 |
| TLS | 110.0 | 105.5 | 107.0 |
| Sockets, framing and buffer pools | 42.4 | 50.3 | 47.5 |
| The rest of gRPC, and the compilers | 76.1 | 84.8 | 81.2 |
| All | 250.2 | 272.5 | 260.2 |

A second plain channel came to 250.9. So the checksums are about half. The rest is the work that costs a small call 2 to 4 µs, and some more time in
gRPC's own code. The likely reason is that each call pushes code and state out of the cache; that was not measured. In three more runs, skipping the checksums
took the ratio from 0.83, 0.89 and 0.91 (the last at 1 MB) to 0.95, 0.95 and 0.98. The format fixes the four passes, and one takes 1.3 µs at best and 3.7 from memory.

One zero-copy path is lost. gRPC copies a short HTTP/2 frame into an array, and then lends none of that message's buffers. That hits 5% of messages at 65 KB and
half at 1 MB, which we then copy whole, for about 15 µs each at 65 KB. Reading the stream twice through a small window needs no lent buffers. It was
tried and not committed: 0.82 against 0.89 at 65 KB, and 0.91 for both at 1 MB.

## Other choices

- **Attempts.** Call credentials run for each retry and hedge and see the peer's certificate. The role in it picks envelope or bare
  message, as late as when the transport drains the bytes. The first idea was a separate channel type for plain servers, dropped
  because every caller would have to switch at the moment its callee adopts the mesh.
- **Blocks on the right thread.** A block settles on the audit's thread, and gRPC does not show a channel's executor. A call
  started in a cancelled context closes on that executor without touching the network, so that carries the outcome.
- **Subsets.** gRPC's `random_subsetting_experimental` keeps its subset when the members die, and is set through the service
  config, which a retry policy would replace. A small balancer over round robin swaps dead members instead.

## Found by the tests

- The fuzzer changed the length field of an envelope with an empty message, and the label still decoded. The label was right, but
  the decoder had accepted a length that it never compared.
- Wrong guess: a blocking iterator takes a message when asked. It fetches one ahead, so the test of a tightening between two
  messages failed. It now uses manual flow control, and the manual states the limit.
- Wrong guess: a non-fatal failure sets off the next hedge at once. The test waited out its whole 100 s hedging delay.

## A denied stream that never ended

The promise check on 17 machines found a thread that waited 32 s in a download with a 15 s deadline, until its process was
restarted. The process had been frozen past its lease, and its peer had died meanwhile. I first suspected the audit, whose
writer had just changed, but blocks over HTTP in the same process were settling.

The first buffered message was refused, so we cancelled the call and asked for no more. gRPC sends a cancellation through the
connection, which was gone, and it closes such a stream only once its buffered messages are taken. A denial now also asks for
all of them, and drops them. `aDeniedDownloadEndsThoughItsConnectionIsGone` hung before that change.
