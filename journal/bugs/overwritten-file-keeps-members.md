# overwritten-file-keeps-members

**Found by** a developer (a model), while mending [copied-file-is-nobodys](copied-file-is-nobodys.md).

**How it shows.** `cp` copies her file over another member's. It then follows his consent, and reaches ads after her withdrawal.

**Cause.** The file keeps its stamp. Its place's purposes are joined for that case, but unknown members are not.

**Fix.** To join those always would close every listed file to purposes that need consent. So each write of a service's notes the file's size and time of change in an attribute. If they differ at a read, the members are unknown. If they differ before a write, the stamp says so for good.

**Not taken.** A digest of the bytes, which each append and each first read would have to compute anew.

**Cost.** Under `consent`, in a listed place that is not stateless: four more system calls for a write, and two for a read. A file that is touched, or older than this fix has unknown members.

**What is left.** A change that keeps both the size and the time, or that falls inside a service's own write, is not seen.

**Test.** `ForeignFilesTest.aFileThatAnotherProgramHasChangedHasUnknownMembers`.
