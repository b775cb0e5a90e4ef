# second-policy-forgets-withdrawals

**Found by** the developers, while mending [consent-founded-anew](consent-founded-anew.md).

**How it showed.** Roots that were founded anew refused `opt_out` only in their first policy. The second made all who had withdrawn consent again. An import could not carry erasures.

**Cause.** Nothing recorded whether the choices had been brought back.

**Fix.** The roots refuse a new `opt_out` until an admin runs `pmesh consent import --complete`. A file may have `erase` rows.
Later policies are checked before they enter the log. A check as the log is applied would reject, on replay, what an earlier release had accepted.

**Cost.** One more command for a control plane that `pmesh up` did not make. The roots take the admin's word, and the audit has no record of it.

**Test.** `ChoicesOfANewPlaneTest`, `LostChoicesTest` and `RepeatedImportTest`.
