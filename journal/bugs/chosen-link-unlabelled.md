# chosen-link-unlabelled

**Found by** a model that mended [chosen-copy-unlabelled](chosen-copy-unlabelled.md). Labelled code links a name to the public file for a member's faith, in a `stateless` place. Code that read through the link gained no label.

**Cause.** Only reading or resolving the link itself gained its label. To open a file did neither.

**Fix.** To open or list a path gains the labels of the links on it, looked for before and after the call. A copy, move or hard link through one stamps them on the file.
To look at the first read would have been cheaper, but the link may be gone by then.

**Cost.** Two `lstat` calls for each part of each path that is opened, but for a class loader's files. A folder has one label for all its links.

**Missed at first.** An independent tester (a model) read through a `SecureDirectoryStream`, and told the file by `Files.size` and `isSameFile` (link-followed-unlabelled). Those gain the links' labels too.

**Left.** A test of whether a path exists or is a folder gains none. The guard asks those itself, from inside this advice.

**Test.** `StampsTest.soHasOneThatIsReadThroughALinkThatDataChose`.
