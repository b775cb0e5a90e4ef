# `pmesh sql write` left no token

**Found by** an independent tester (a model), in the output of another bug's script.

**How it showed.** Each `sql write` exited 0, and warned that a rollback of it could pass for a crash, since "the client is closed".

**Cause.** The command closed its connection to the roots after the declaration, and the end of the declaration needs it for the token.
So the fix of [loads-note-no-position](loads-note-no-position.md) never worked from the command line. Its test had used the library, and no test of the command read its warnings.

**Fix.** The connection stays open until the declaration has ended. The other commands that use one end inside it.

**Cost.** That of the earlier fix: a commit of the roots for each run.

**Test.** `DatabaseCommandsTest` demands a new token at the roots and no warning. It failed before the fix.
