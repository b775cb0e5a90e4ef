# wrapped-span-is-public

**Found by** an independent tester (a model), by reading.

**How it showed.** A processor wrapped a span that held a faith in `DelegatingSpanData`, and the batch processor exported it as public.

**Cause.** The label is on the object that the SDK made. Public spans had no mark, so any object without one passed for public.

**Fix.** All that the SDK makes has a mark. A span or log record with none has all that the process has held.

**Its price.** Behind such a processor, a collector that is not listed for all of that gets no spans. To look inside the wrapper would miss copies, and what it adds.

**A wrong guess.** The first tests ran with no exits guarded, where spans are not split by label, and so showed nothing of this.

**Test.** `CollectorTest.aWrappedSpanHasAllThatTheProcessHasHeld`.
