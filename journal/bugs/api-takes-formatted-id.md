# api-takes-formatted-id

**Found by** an independent tester (a model).

**How it showed.** A service or the admin API acknowledged a withdrawal of `7,000`, which bound nobody.

**Cause.** Only the commands checked ids.

**Fix.** A choice cannot be made from an id that is not [sure](../sure-ids.md), in any interface.

**Cost.** A program whose ids are spelt so must use `Ids.AS_WRITTEN`. The admin API has no such switch.

**Test.** `IdsTest`.
