# The check of a domain that JSON_VALUE returns ran unseen

**Found by** an independent tester (a model).

**Cause.** From PostgreSQL 17, a table's expression can say `JSON_VALUE(... RETURNING a_domain)`. Its stored tree names that type as `:typid`, which `dependencies.sql` did not match, so the domain's check could read any table.

**Fix.** It matches that field too.

**Test.** `LaterServersTest.theCheckOfADomainThatAJsonFunctionReturnsIsSeen` fails at 87e1fe6a on PostgreSQL 18.
