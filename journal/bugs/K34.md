# K34

**Found by** the developers, and listed as known.

**How it showed.** The diff and the shadow showed no breakage when a function left `pure_functions`, though its statements were then refused.

**Cause.** No count named a function.

**Fix.** Each use of a plan that relies on listed functions is counted with their names, under an outcome of its own. The replay breaks it if one is
gone.

**Second fix.** Functions that only a parameter's type calls are counted too.

**Cost.** One count for each such statement. A batch counts once, and a retry or a description of the statement counts too.

**Test.** `FlowCountsTest.aStatementBreaksInShadowIfItsFunctionIsNoLongerPure` and `PureFunctionsTest.aFunctionThatOnlyAParametersTypeCallsIsCounted`.
