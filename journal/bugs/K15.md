# A subscribed subject and a kept emitter carried no label

It was a limit that only the journal named.

Both were mended by an earlier change: they refuse a labelled value that is not sealed, unless an emitter is called by the zone that subscribed.

**Tests.** In `SharedStreamsTest`: `aSubjectThatIsSubscribedToAStreamTakesLabelledDataOnlyIfItIsSealed` and `aKeptEmitterTakesBareDataOnlyFromTheRequestThatSubscribed`.
