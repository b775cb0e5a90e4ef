# old-timestamp-fails-pool

**Found by** an independent tester (a model).

**How it showed.** In a JVM in Paris, `SqlClient`'s pool threw `DateTimeParseException` for the `timestamptz` 0001-01-01.

**Cause.** The offset was `+00:09:21` then. The parser took its start for the text of no offset, `+00`.

**Fix.** That text is `+00:00:00`, as in the engine, and begins no other.

**Cost.** None.

**Test.** `TimesTest`.
