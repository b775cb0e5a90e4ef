# thread-local-equal-secret

**Found by** a model that read the code. A secret that equalled a thread local's earlier public value had no label.

**Cause.** Any equal value counted as a reset, so that a flag that is cleared would not label later requests.

**Fix.** It is a reset only if the code has it as a constant, or if this request read or replaced it. To compare identities would not do: literals, enums and small numbers are shared.

**Cost.** The first version [blocked requests after a reset through a setter](thread-local-setter-sticks.md). **Test.** `ThreadLocalsTest` and `OpenBugsTest`.
