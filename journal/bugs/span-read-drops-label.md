# span-read-drops-label

**Found by** an independent tester (a model).

**How it showed.** A faith that a processor copied from a parent span, or that was set on a builder which other code started, reached a collector for ads.

**Cause.** Only `toSpanData` gave a span's label to its reader, and builders had none.

**Fix.** Each reader of a span's or log record's name, body or attributes gains its label. Builders have their writers' labels, and give them to the code that starts or emits.

**Its price.** One look-up of a mark for each such call.

**Test.** `SpansTest`.
