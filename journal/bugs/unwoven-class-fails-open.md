# unwoven-class-fails-open

**Found by** a model that read the manual's list of unseen places.

**How it showed.** A method within a few bytes of 64 KB, or a class that the weaver failed on, ran with no barriers. The log said so, and what it stored was public.

**Fix.** From then on all work of the process has the label of all that it has held, as with `one_label`, unless the policy lists the class under `heap_exempt`. To refuse the class would break a correct program.

**Cost.** Such a service's public work is blocked until the class is split or exempt. No class of the tests' libraries is one.

**Test.** `UnwovenTest`.
