# Checking the faster barriers with warm programs

**Problem.** [Routes](routes.md) let most calls pass on a header, and only once a site has met their class. Most tests ran each site a few times.

An independent tester (a model) wrote 170 programs in which one request leaves a value and another finds it: 87 one by one, and 83 that put 35 classes of collection through a few uses.
`WarmProgramsTest` runs each with an allowed and a forbidden value, and asks that the reader be blocked just when it has the forbidden one. The place is made in five ways, such as at the start or by the writer before its label rises. The policy is plain, exempts another class, or has consent.

**Outcome.** The code before routes (661ad760) and after them gave the same answer in every case. So the speed cost no label that these programs can see. Both had these older leaks:

- [A rise inside a write](bugs/rise-inside-a-write.md), in fourteen programs.
- [Two views of bytes](bugs/views-of-bytes-unlabelled.md).
- [A call that races with another request](bugs/racing-call-unlabelled.md), which is partly open, and a stream that is kept while its list changes.

After the fixes, all passed with 300 runs of each under each policy, on JDK 17 with the services' options and low thresholds. The optimising compiler had then reached 189 of the programs' 307 methods.

**Wrong guesses.** That a local collection's views, which now have no barriers, could carry a value out: ten programs tried. That a framework's object with a mark would be missed where code had looked for its cell.
A leak through a future was the harness's own fault: its classes lay outside the application's folder, so their tasks had no zone.
