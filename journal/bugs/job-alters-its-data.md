# job-alters-its-data

**Found by** an independent tester (a model), by reading.

**How it showed.** A Quartz job added a faith to a value in its data map. Its next run had the faith, and could send to ads.

**Cause.** Only `put` labelled the jobs' data, and Quartz records a job's end outside its zone.

**Fix.** If the data of a job or its trigger has a serializable value that can change, all jobs' data gains that job's label at its end.
It does not depend on `@PersistJobDataAfterExecution`, since a store in memory gives each run the same objects anyway.

**Its price.** Such a job labels all later ones, even if it changed nothing. Texts, numbers, `java.time` and sealed values do not count.

**What is left.** With a store in memory, a run that overlaps the one that writes, or a value that is not serializable, has only the heap's barriers.

**Test.** `JobDataTest`.
