# console-preview-misses-consent

**Found by** an independent tester (a model), in a browser.

**How it showed.** A preview of `opt_in` in place of `opt_out` said "It would block 0 more". The traffic was blocked right after `apply`.

**Cause, fix and test.** It is [diff-ignores-consent](diff-ignores-consent.md), whose replay the console shares. The preview now shows changes of consent, and names as a gap what the counts cannot tell.
