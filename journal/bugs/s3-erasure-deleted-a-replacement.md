# An erasure could delete the object that replaced hers

**Problem.** In a bucket with no versions whose keys do not name the members, an erasure asked whose an object is and then deleted its key. Another member's object that was put between the two was lost.

**Fix.** The delete has `If-Match` with the ETag that was judged. If that fails, the key is judged again. A server that answers 501 gets the plain delete.

**What stays.** A server may ignore the condition, and a replacement with the very same content has the same ETag. SeaweedFS 4.18 obeys it. Amazon's service was not tried.
A write of hers that was checked before the erasure can still land after its search. Its writer may be frozen or dead by then, so only a later search can delete it.

**Test.** `ObjectLabelsTest.anErasurePassesOverWhatItCannotReadAndWhatIsNoLongerHers`.
