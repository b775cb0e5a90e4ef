# chosen-copy-unlabelled

**Found by** an independent tester (a model). Labelled code copied the public template for a member's faith into a `stateless` place, and the copy was public.

**Cause.** A copy had only its original's label.

**Fix.** A file that is copied, moved or hard-linked into a listed place gets its bringer's label too, before it is there.

**Cost.** A move that then fails leaves that label on its source. A read through a symbolic link that data chose still gains nothing.

**Test.** `StampsTest.aFileHasTheLabelOfTheCodeThatChoseIt`.
