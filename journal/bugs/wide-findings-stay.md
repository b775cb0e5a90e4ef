# wide-findings-stay

**Found by** an independent tester (a model), who followed docs/adopting.md.

**How it showed.** After a cure from `pmesh policy observed` was applied, the report still listed findings with a wide label.

**Cause.** The report judges each old record's label by the current policy. A route with no source had every category, so its records stayed forbidden whatever source it got.

**Fix.** A record is left out if one of its inputs had the label of untraced work that is cured since, and no later version than that work's. Its true label cannot be worked out: a trail
lists only where a label rose, and nothing rises above every category. So the report says what it left out, and counts as incomplete until it is asked for a later span.

**Test.** `ObservedPageTest`, where the finding with a true label stays.
