# admin-api-options

**Found by** an independent tester (a model).

**How it showed.** `policy diff` rejected `--timeout`, and one `id` sent twice made two versions.

**Cause.** Only some commands inherited the option, and `AdminClient` replaced every id.

**Fix.** The option is in `ControlOptions`, and an id is drawn only if there is none. Keeping ids opens a trap: a script with a fixed id would be told
that its next tightening was applied. So the root rejects a known id with another text.

**Cost.** None.

**Test.** `JsonApiTest.oneIdMakesOneVersionAndCannotStandForAnotherText` and `OfflineCommandsTest.everyCommandThatAsksTheControlPlaneTakesATimeout`.
The second was not run without the fix.
