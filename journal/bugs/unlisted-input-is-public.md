# unlisted-input-is-public

**Found by** an independent tester (a model), on Spring's PetClinic.

**How it showed.** An invalid telephone was logged in full while enforcing.

**Cause.** A request from the public had only the edge's source, and no source was matched against a path. Validation runs before a handler can enter a route.

**Fix.** Sources [by path and field](../request-input.md), given before any of the application's code runs. The public is blocked at a path that has none.

**Test.** `RequestInputTest`. [A route that is wrongly declared public](input-public-until-written.md) stays open.
