# Compressing the audit

**The problem.** A lone record took 390 bytes on each warden, with its index. Its neighbours repeat its names, rule and labels.

| Option | Why, or why not |
| --- | --- |
| Deflate each batch as it is written | On a blocked request's path, and a lone record has little to repeat. Argued, not built. |
| A new log format with a dictionary | Every reader and the repair would need both formats. |
| **Deflate a sealed segment's files in blocks, behind the same interface** | Offsets stay, so the log, the index and old files are read as before. No request waits for it. |

One warden's folder after the evening peak at 3,000 requests a second, with 16,524 records in 2,284 batches. One run:

| | Before | Packed |
| --- | --- | --- |
| Log | 994 KB | 225 KB |
| Index | 178 KB | 50 KB |
| Bytes a record | 71 | 17 |
| Reading all batches | 10 ms | 12 ms, with the blocks in the cache |

Packing it took 104 ms. The floor is a record's reference, which is random.

**The price.** A flipped bit cost one batch. It now costs what a bad sector can: the log from that block on, which the warden then copies from its cell.
