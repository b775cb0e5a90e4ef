# job-data-read-as-public

**Found by** an independent tester (a model).

**How it showed.** A request read a faith from a Quartz job's data, and stayed public. So did the job's next run after `replaceAll`, a write to `getWrappedMap`, or a key with no value.

**Cause.** Only a job's start took the label of the jobs' data, and only `put` of a value gave it.

**Fix.** Any read of a `JobDataMap` from outside Quartz gains that label. Asking the scheduler for jobs, triggers or their names gains the schedulers' too. An entry's `setValue` and a null value label the data, and so do the stamps of the inner map whenever it is read or copied.

**Its price.** A request that looks at any job has the labels of all.

**Test.** `JobDataReadersTest`.
