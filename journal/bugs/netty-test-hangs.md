# A test's Netty client never got its reply

**Seen.** `RepliesTest` with epoll twice waited 60 seconds for one byte. It looked as if the agent could lose a read.

**Cause.** The test's server takes one caller at a time, and the client before had only shut its loop down, with no quiet period. A loop that learns of that while it runs tasks ends without closing its channels.
With plain Netty and no agent, 3 of 500 such clients stayed open, and the server saw no end of their streams. So did 5 of 5 whose loop was held in a task, and none of 500 that closed their channel first.

**Fix.** The tests close the channel. `UnguardedSocketsTest` had the same fault.
