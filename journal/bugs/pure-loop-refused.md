# pure-loop-refused

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** A pure function with `FOR r IN SELECT * FROM unnest(a) LOOP RAISE DEBUG 'at %', m;` was refused for reading a table `m`.

**Cause.** The reader of function bodies did not end a FROM clause at `LOOP`.

**Fix.** It does at the first `LOOP` after `FOR name IN`, or several names. Elsewhere the word can be an alias, and ending there would hide a table.

**Cost.** None.

**Test.** `PureFunctionsTest.functionIsUsedOnlyWhileItReadsNoRows` has both uses of the word.
