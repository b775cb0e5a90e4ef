# unheard-enforcer-leaves-no-gap

**Found by** an independent tester (a model).

**How it showed.** A service started, sent religion to ads and died within an outage of the audit. `audit flows` said "with no gap".

**Cause.** Such a service leaves a key in the registry, which only the search for earlier copies read.

**Fix.** The roots give those keys out with the list of cells, and `AuditReader.flows` takes each for an enforcer that fell silent at the dawn of time. Any real report outdates that. The commands, the console and `consent show` all read through it.

**Cost.** The key has no time, so the gap covers any span that is asked for. An enforcer that did report becomes a gap again once all its reports are past retention.

**Test.** `UnheardEnforcerTest`, which was expected to fail before.
