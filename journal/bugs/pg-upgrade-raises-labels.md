# pg-upgrade-raises-labels (open)

**Found by** an independent tester (a model), by reading. It was then shown on a real cluster, with `pg_upgrade` from 15 to 18.

**How it shows.** In a database that a superuser enrolled, every row is read under its table's high-water label afterwards. Ads was blocked from a public row beside one with `religion`, and neither a vouch nor an enrolment changed that. Nothing leaked.
Where only an owner enrolled, rows waited for `pmesh sql vouch --not-rolled-back`, and then had their own labels.

**Cause.** A guard knows a data folder by the time of its `PG_VERSION`. The upgrade makes a new folder, as the restore of a backup does.

**What works.** `touch -r OLD/PG_VERSION NEW/PG_VERSION` before the new server starts. In the same script, the rows and a deleted key then kept their own labels.
By the code it does nothing for a server that was ever promoted or restored, whose timeline and backup label the upgrade drops.

| Not taken | Why |
| --- | --- |
| Let a vouch cover any new folder that has the last token | A backup from the last five seconds has it too, and today no mistaken vouch can hide such a restore |
| Know an upgrade by its new system identifier beside the same object ids | A superuser's mark lacks the identifier, so the stored format would change. A dump restored to a fresh server can have the same ids |

**Test.** `UpgradedServerTest`, expected to fail. It gives the folder a later time, and does not run `pg_upgrade`.
