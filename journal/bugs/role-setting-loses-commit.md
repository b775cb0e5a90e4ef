# role-setting-loses-commit

**Found by** an independent tester (a model).

**How it showed.** After `ALTER ROLE "service:app" SET synchronous_commit = local`, a write was acknowledged while no standby could have it. A failover lost it, and with it the rise of its row's label.

**Cause.** Only `doctor` looked at the setting, and only in an operator's session.

**Fix.** `Setting` lists all that the guard rests on, and each connection of the guard's sets them, even where the value is right, since a reload could change it.
A value is refused by name instead if the program itself asked for it, or if replacing it would change what the caller's SQL means.

| Setting | What rests on it |
| --- | --- |
| `synchronous_commit` | Acknowledged writes. `remote_apply` is kept. |
| `client_min_messages` | The warning of a commit whose wait was cut short |
| `search_path`, `standard_conforming_strings` | That the server reads the text as the analysis did. Both used to be replaced in silence. |
| `array_nulls` | Nulls in a batch that runs over arrays |
| `extra_float_digits` | Finding a written row again by its key's text |
| `quote_all_identifiers` | Knowing types and defaults by their printed names |

Looked at and left alone: timeouts and the level of isolation, which the guard follows; `row_security`, which its role bypasses; `DateStyle` and the encoding, which the driver fixes.

**Cost.** None on a statement. A new connection takes two round trips, as before, and one more for each value that is overridden.

**Tests.** `UnconfirmedCommitTest.rolesSettingDoesNotEndTheWait`, `DriverSettingsTest`.
