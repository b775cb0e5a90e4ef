# multipart = multipart-frames

**Found by** two independent testers (models).

**How it showed.** A `multipart/mixed` or `related` upload of unknown length, or over 1 MB, arrived with frame headers inside its part. A label that rose during the upload was lost, and ads got the part.

**Cause.** Tomcat's `getPart` read the raw stream, beneath `Unframed`.

**Fix.** `TomcatBodies` gives Tomcat's parser the request's `Unframed`, so each frame is checked and joined. The frames after the last part are read too. On a container that did not read through it, `getParts` throws.

**Not taken.** Both finders would send all multipart whole. That caps it at 64 MB, and older callers would still send frames. The wire is unchanged, so an older caller now works, and an older server keeps the bug.

**Cost.** None measured.

**Test.** `StreamedBodiesTest.aStreamedPartArrivesWholeAndWithItsLabel`.
