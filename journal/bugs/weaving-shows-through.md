# weaving-shows-through

**Found by** an independent tester (a model), at e3e89330.

**How it showed.** Five small programs gave another result with the agent than without.

| Program | With the agent | Cause |
| --- | --- | --- |
| `method::invoke`, for a private method that the caller may call | `IllegalAccessException` | The reference runs through a bridge in another class |
| Mockito's `verifyNoMoreInteractions` on a spy of an `ArrayList`, in a labelled zone | It fails | `Scratch` calls `isEmpty`, and an inline spy has the very class `ArrayList` |
| A key is removed from a map and its variable cleared | It is not collected while the method runs | Probably the spare locals that hold a call's arguments |
| A key counts the calls of its `hashCode`, in a labelled zone | Twice as many | A map's labels are kept by key |
| `getClass().isHidden()` on a lambda that captures, in a labelled zone | False | It is wrapped |

**Open at first.** No test shows them yet. Java promises none of the last three.

## Fixed

A container's size is read from its field, references to reflection get no bridge, and borrowed variables are cleared. Only the second has a test: `WovenClassesTest.aReferenceToReflectionKeepsItsCallersRights`.

`OpenBugsTest.aLambdaThatCapturesInALabelledZone` is expected to fail.
