# input-public-until-written

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A request sent its own input on, and only then stored it in a column with a source. The first copy had no label.

**Cause.** A [write raises its zone](write-does-not-raise.md) when it happens.

## Given up

Until the write, the request is the same as one that sends public input and stores nothing. A check at the send treats both alike, and must answer before it knows which it has.
To label both is to give the route a source, which the policy can do today. To do so for every route, with all that its service may write, would close every request to ads.

Since [a request gets the sources of its path](../request-input.md), and the public is blocked where there is none, this takes a route that the policy wrongly declares to be public.

**Test.** `FlowCountsTest`, expected to fail.
