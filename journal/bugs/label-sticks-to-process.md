# label-sticks-to-process

**Found by** an independent tester (a model), at 6093e788, under faults (seed 8101).

**How it showed.** From 139.6 s, all 16,517 later requests of one service to another carried the category c39.
Two rollbacks whose late label was c39 left no tombstone, and their keys read as public.

**Known.** In 5,190 blocks the origin of c39 is "another request". In those read, it comes as the zone is entered, where `Scope` joins what the thread
holds outside a zone. A floor would show as "this process". Several flows gained it within 0.1 s.

**Not proved.**

- The spread: the load's threads all use shared maps and a buffer between zones, so one labelled thread could label the rest.
- The first source: a Kafka transaction failed at 139.1 s and another at 139.8 s, and the load reads their exceptions in no zone. Its send callbacks
  also write to the buffer. No SQL call failed then. The trail names no place, which is the product's fault.
- The rollbacks: their zones probably had c39 before they wrote, so no label rose late and no tombstone was due.

**Open.** No test shows it yet. First keep the origin of a label that a thread gains in no zone, then run the seed again.
