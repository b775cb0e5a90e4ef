# renewal-leaves-status-failing

**Found by** an independent tester (a model).

**How it showed.** `pmesh status` failed for three minutes after expired certificates were renewed.

**Cause.** A holder read its files once a minute, and control nodes kept its last word for two more.

**Fix.** From two minutes before its end, a holder reads and tells every 2 s. A node drops an expiry that has passed once nobody has told of it for 10 s.

**Cost.** One small call every 2 s on each such line.

**Test.** `ExpiriesTest`, for the node's side.
