# Databases: known bugs that stay open

K40 and K74. The developers (models) listed them. None was mended.

| Bug | Why it is open | Test that shows it |
| --- | --- | --- |
| K40, long stalls after database failures, and K74, two slow minutes after one | Their causes are not known. They were seen in fault runs on busy machines, and no run on a quiet one was made. [Cold services on one core](store-faults-start-cold.md) stalled for 34 s with no fault, which fits K40 and does not prove its cause. Neither was itself reproduced. | None: nothing forces them |
