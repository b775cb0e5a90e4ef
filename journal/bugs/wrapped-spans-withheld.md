# wrapped-spans-withheld

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** A processor wraps or copies a public span. Once the process has held a faith, a collector for ads does not get it.

**Why it stays.** A span's label is beside the object that the SDK made. A wrapper computes its answers as the exporter asks, from any span or state, so the label of the span inside it is not enough.

**Test.** `CollectorTest.aPublicSpanThatIsWrappedOnceTheProcessHasHeldData` is expected to fail.
