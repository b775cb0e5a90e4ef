# The promise check restored a backup that it had not taken

**Found by** an independent tester (a model), with `--reserves --consent --seed 4101 --seconds 120 --rate 100` on an overloaded machine. It is a fault of the check, and not of the mesh.

**How it showed.** The run ended with "Could not copy the sums in three minutes", and was never judged.

**Cause.** A restore from a dump took 61 s, where the timeline allows 24. The next step, a base backup, was left out as late, but its restore was still due.
That wiped all three copies, and then failed on the earlier dump, which lay under the same name.

**Fix.** `Agenda` leaves a restore out with its backup. A run that keeps to its timeline has the same faults as before.

**Not taken.** To take the backup late. The first copy would then often be late for the restore, which the other two would begin without it.

**Test.** `AgendaTest`, which fails under the earlier rule.
