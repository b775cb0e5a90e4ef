# consent-needless-after-restore

**Found by** the developers, in [one run](../consent.md) of `workloads/consent.json`.

**How it showed.** Four blocks were needless, all after a database's restore. Their cause was not found.

**It did not show again.** That workload ran at scale 0.1 and 20 requests a second, on a very busy machine, with seven of its eight faults and that restore among them.
It had 24,020 withdrawals, 128 blocks for consent, five divided batches and no needless block. The first run had 150 requests a second, so this does not show that the cause is gone.
