# first-send-gains-meters-label

**Found by** an independent tester (a model).

**How it showed.** The first request that used a `KafkaTemplate` gained religion from a meter, and its public record was stored under that label.

**Cause.** Micrometer's binder for the new producer searched the registry in that zone, and a search gains the labels of all names.

**Fix.** A binder's search leaves labelled meters out, as a publisher's does.

**Test.** `MetersTest.aBinderThatSearchesTheRegistryRaisesNobody`.
