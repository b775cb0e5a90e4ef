# K60: an event that was cut down after its scope had closed was not audited

It was a limit in the manual.

**Cause.** `Logs.deliverEvent` judged such an event without the gate's check, because nobody knows that the thread still holds the data.

**Fix.** That path is deleted. The event is checked and audited like any other, and its note names the record.

**No bug.** A logger waits 2 s for the record. After that the outcome is a refusal, which its note says, so no block is ever reported without its record.

**Cost.** Each such event is a record in the audit and a wait for it, whether or not it held data.

**Test.** `AfterTheScopeTest.anEventThatIsCutDownIsAudited`, which was expected to fail before.
