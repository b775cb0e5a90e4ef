# subzone-lazy-load-leaks

**Found by** an independent tester (a model).

**How it showed.** A sub-zone loaded an entity's lazy collection or proxy, and the request then read a faith from it with no label.

**Cause.** A loaded part does not ask its session again.

**Fix.** The part keeps its loader's label, for whoever uses it. To ask the session would miss one that has closed.

**Cost.** A weak entry for each loaded part, and a look-up for each use.

**Test.** `HibernateSessionsTest.whatASubZoneLoadsLazilyRaisesTheZoneThatUsesIt`.
