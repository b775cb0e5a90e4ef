# hidden-method-skips-route-source

**Found by** an independent tester (a model), before any release had it.

**How it showed.** The policy had `"route:PUT /members/{id}/faith": [religion]`. A form reached that handler by Spring's `_method=PUT`, and an ads caller then read the faith.

**Cause.** A filter matched sources against the method and path before later filters changed them. A servlet's prefix or a misspelt pattern also labelled nothing, in silence.

**Fix.** Sources by path are taken out. Matching again where the handler is chosen would have mended the form, but not the silent misses.
A handler enters its route by name, and a name that the policy lacks is blocked.

**Its price.** One line in each handler that takes sensitive input.

**Test.** None, as the code is gone.
