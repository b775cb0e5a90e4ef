# `why` called a flow untraced that lacked consent

**Found by** an independent tester (a model). It said "could not be traced (consent/ads)".

**Cause.** Every observed record that no rule explained got those words.

**Fix.** Only an untraced one does, and rules of consent have their own.

**Cost.** None.

**Test.** `ReportTest.aFlowThatWasObservedForWantOfConsentIsNotCalledUntraced`.
