# Services could change topics' settings

**Fixed,** but for posing as the adapter, which is outside the promises. Services have `DESCRIBE_CONFIGS` in place of `ALTER_CONFIGS`, so this holds on stock brokers too, and `SettingsHook` is deleted.
An operator runs `pmesh kafka create --changelog`, and a state refuses a topic that expires with that command. Changelogs that an earlier release opened are unlimited already.

**Test.** `AccessTest.anAdapterCannotChangeATopicsSettingsAndAnOperatorCan`, which has the case that was expected to fail, and `KeyedStateTest.aStateOpensOnlyOnceAnOperatorHasKeptItsChangelogFromExpiring`.

## Before that

**Found by.** It was a known limit at 175101c.

**How it showed.** Any adapter could shorten the retention of any topic in the policy, or have it compacted.

**Cause.** Opening a state lifts its changelog's retention, all adapters share a principal, and Kafka's ACLs cannot allow one setting alone.

**Fix.** `SettingsHook` has the controller refuse every change of an adapter's but making retention unlimited.

**Not taken.** Moving that change to an admin's command. It would stop every program that opens a new changelog as the manual says.

Still open: an adapter may lift the retention of a topic that is no changelog, since the policy does not say which are. Brokers of your own have no hook. And the adapter
shares its process and key with the application, so brokers cannot tell it from code that poses as it.

**Cost.** One more edit of Kafka's classes.

**Test.** `AccessTest.anAdapterCannotChangeATopicsSettingsAndAnOperatorCan`, whose first case was the expected failure. Kafka's older `AlterConfigs` request is refused too, with no test.
`OpenBugsTest.anAdapterMayKeepAnyTopicFromExpiring` and `aClientThatPosesAsTheAdapterReadsWhatItsServiceMayNot` are expected to fail.

## Given up

- **Posing as the adapter.** All that the adapter knows and sends is in the application's process, so the application can send the same bytes. No check by a broker can tell them apart. Only an enforcer in another process could.
- **Unlimited retention, on the brokers that `pmesh` starts.** Only code that poses as the adapter can ask for it on a topic that it does not open as a state. That code may also read the topic and write its records again before they expire,
  so refusing would keep nothing from it. Nor can a broker tell the request from that of a first `state` on a new changelog: principal and bytes are the same.
  That takes a list of changelogs in the policy, without which each program that follows the manual would stop.
