# cached-entity-lazy-load-leaks

**Found by** an independent tester (a model).

**How it showed.** A cached JPA entity loaded a lazy collection in one request, and the next read a faith from it with no label.

**Cause.** The look for changes took lazy parts for opaque, since their methods would load them.

**Fix.** It reads the fields in which Hibernate and EclipseLink keep what they have loaded.

**Cost.** A lazy load counts as a change by all who hold the entity.

**Test.** `HibernateSessionsTest.whatACachedEntityLoadsLaterHasItsLabel`. EclipseLink's part has no test.
