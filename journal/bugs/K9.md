# A Hibernate session and a request's attribute dropped a sub-zone's label

Found by a model that wrote small programs from the manual. Each was filled in a sub-zone and read outside it.

Both were mended by an earlier change: the reader gains the label of the zones that filled them.

**Tests.** `HibernateSessionsTest`, and `ResponsesTest.anAttributeSetInASubZone` for HTTP.
