# chosen-link-unlabelled

**Found by** a model that mended [chosen-copy-unlabelled](chosen-copy-unlabelled.md). Labelled code links a name to the public file for a member's faith, in a `stateless` place. Code that reads through the link gains no label.

**Cause.** Only reading or resolving the link itself gains its label. To open a file does neither.

**It is open, and no fix was tried.** Each file that is opened in a listed place would have to show the links on its path, as `toRealPath` does.

**Test.** `StampsTest`, as an expected failure.
