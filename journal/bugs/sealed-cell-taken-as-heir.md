# A new cell on a retired cell's folders looked sound, and took no records

**Found by** an independent tester (a model).

**How it showed.** `status` passed, and `retire-cell` took it as an heir. From then on every block was refused.

**Cause.** The file `sealed` names no cell, and only the retiring side of a retirement looked at it.

**Fix.** A sealed warden whose cell is meant to take records counts as unable to write. `status` and `/health/ready` fail and say why, and a retirement does not begin.

**Not taken.** Unsealing by the directory's word. Restored roots can list a retired cell as active, and what it then confirmed would be lost.

**Cost.** None.

**Test.** The end of `CellsTest`, and `CellRetirementTest`.
