# restore-forgets-longer-term

**Found by** an independent tester (a model).

**How it showed.** The term was raised to 60 s after a backup, and the roots were restored with 5 s. The resume was acknowledged after 5 s, and a service that was
cut off sent under the old policy for 46 s more.

**Cause.** `Seeds.of` took the longest term from the seed and the flags, though a founding that has lost commits may have lost a longer one.

**Fix.** Such a founding takes the longest term that there can be, 60 s. An operator who knows better gives `--longest-lease-ms`, as the tests do.

**Not taken.** Asking the wardens that survive: the holder of the long lease may be cut off together with its wardens.

**Cost.** A resume is acknowledged after a minute. Traffic does not wait for that.

**Test.** `SeedsTest`, an expected failure before. The finder's script passes.
