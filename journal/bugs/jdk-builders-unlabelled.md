# jdk-builders-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A shared `HttpRequest.Builder`, `ProcessBuilder`, `Stream.Builder`, `DatagramPacket`, `Pipe` or zip file system gave a faith to ads.

**Cause.** Their whole packages are listed as plumbing.

**Fix.** Each builder of the JDK, and its other holders of data, is one place (`Role.HOLDER`). Pipes and zip file systems are stamped from inside, by `Stores`. To treat all of the JDK's other classes so was rejected: a lock, a logger or a pooled connection would pass each request's label to the next.

**Its cost.** A cell for each such object that labelled code fills.

**What is left.** The JDK's other plumbing, such as a semaphore's count or a shared exception's suppressed ones, is in [unseen-places](unseen-places.md).

**Test.** `HoldersTest`.
