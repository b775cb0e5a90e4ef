# jdk-builders-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A shared `HttpRequest.Builder`, `ProcessBuilder`, `Stream.Builder`, `DatagramPacket`, `Pipe` or zip file system gave a faith to ads.

**Cause.** Their whole packages are listed as plumbing.

**Fix.** Each builder of the JDK, and its other holders of data, is one place (`Role.HOLDER`). Pipes and zip file systems are stamped from inside, by `Stores`. To treat all of the JDK's other classes so was rejected: a lock, a logger or a pooled connection would pass each request's label to the next.

**Its cost.** A cell for each such object that labelled code fills.

**What is left.** The JDK's other plumbing, such as a semaphore's count or a shared exception's suppressed ones, is in [unseen-places](unseen-places.md).

**Test.** `HoldersTest`.

## Why the finder's script no longer ends

Its main thread opens the zip files in no zone, in a place that is listed for matchmaking. Since [foreign-write-keeps-label](K18.md#foreign-write-keeps-label), whoever reads a file there is restricted to the place's purposes.
So that thread's last line, "finished", is withheld from a log that is not listed, and the script gives up before it judges any case.
With the log listed, it gives up one step later: the harmless text in the zip cannot reach ads. That is the open [public-file-in-listed-place](public-file-in-listed-place.md).

With `stateless: true` on that place and no other change, ads gets no faith in 6 of 6 cases, and both allowed flows work in each. That is no laxer: the place's own label could only have hidden a lost stamp.
