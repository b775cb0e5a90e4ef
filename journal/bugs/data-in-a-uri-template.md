# data-in-a-uri-template

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** A client called `"/search?faith=" + faith + "&page={page}"`. The faith was in the `uri` tag of its timer, which was public, so any scraper got it. With `WebClient`, so was an address that was no template at all.

**Cause.** An address with a brace in it was taken for a fixed template. And any address was taken for a framework's own unless the application was on the stack, which it is not when a reactive client's reply arrives.

**Fix.** An address has its request's label on whichever thread it is timed. An address is judged when it is given to the client, and a literal stays public. If the callers' classes have literals with the template's first variable, one of them must hold the whole path. To ask that of every template would label those of annotated interfaces, which are not on the stack.
A path whose first part comes from a setting now has its request's label needlessly. Data is still missed if the piece with that variable was typed in a class that is not on the stack.

**Tests.** `MetersTest.soDoesATemplateThatDataWasPutInto` and `MonitoringTest.aWebClientsAddressIsNotScrapedThoughAnotherThreadTimesIt`, which failed without it.
