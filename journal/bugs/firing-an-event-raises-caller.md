# firing-an-event-raises-caller

**Found by** an independent tester (a model), at e3e89330.

**How it showed.** A request with religion fired a change on a shared `PropertyChangeSupport`, whose listener used a pool. A later public request fired a change of
another property, took a constant from that pool, and could send nothing to ads.

**Cause.** Not isolated. The likely one is that a call that returns nothing counts as a write to the whole of a JDK object, and the next such call reads it.

**Open at first.** No test shows it yet.

## Fixed

A method named `fire...` is no write. The test is `SharedPlacesTest.frameworksObjects`. Another void method of a framework still counts as one.

`OpenBugsTest.aFrameworksVoidMethodThatKeepsNothing` shows that with Spring's multicaster, and is expected to fail.
