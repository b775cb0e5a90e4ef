# wide-findings-stay

**Found by** an independent tester (a model), who followed docs/adopting.md.

**How it showed.** After a cure from `pmesh policy observed` was applied, the report still listed findings with a wide label.

**Open.** The cause was not looked into, and no test shows it. `--since` the time of the cure leaves them out.
